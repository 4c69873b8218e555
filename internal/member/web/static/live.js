// Keeps a page up to date. It asks for the same address again and changes only what differs, so that
// focus, typing and scrolling are not disturbed. A member says no more here than it would on a reload.

const interval = 2000;
const main = document.querySelector("main");
const trouble = document.getElementById("trouble");
let version;
let hurry; // ends the wait for the next update

// Going back shows a page as it was left.
addEventListener("pageshow", ({ persisted }) => {
  if (persisted || performance.getEntriesByType("navigation")[0]?.type === "back_forward") hurry?.();
});

document.addEventListener("click", ({ target }) => {
  if (target.matches(".live")) target.ariaPressed = target.ariaPressed !== "true";
});

async function follow() {
  while ("live" in main.dataset) {
    await new Promise((resolve) => {
      hurry = resolve;
      setTimeout(resolve, interval);
    });
    if (document.hidden || document.querySelector(".live")?.ariaPressed === "false") continue;
    const problem = await refresh().catch(() => ({ heading: "This member cannot be reached" }));
    const next = trouble.cloneNode();
    if (problem) next.append(`${problem.heading}. What you see may be out of date. `, problem.more ? `${problem.advice} ` : "", problem.more ?? "Trying again…");
    if (!trouble.isEqualNode(next)) trouble.replaceChildren(...next.childNodes);
  }
}

// refresh returns what is wrong, if the page has to stay as it was.
async function refresh() {
  const response = await fetch(location.href, { cache: "no-cache", signal: AbortSignal.timeout(15000) });
  const latest = response.headers.get("ETag");
  if (latest && latest === version) return;
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const inProblem = (selector) => page.querySelector(`main .problem ${selector}`);
  if (inProblem("h1") && !main.querySelector(".problem")) {
    return { heading: inProblem("h1").textContent, advice: inProblem(".advice").textContent, more: inProblem(".more") };
  }
  for (const part of ["header", "main", "footer"]) morph(document.querySelector(`body > ${part}`), page.querySelector(`body > ${part}`));
  document.title = page.title;
  version = latest;
}

// These belong to the visitor.
const kept = new Set(["open", "aria-pressed"]);

function morph(old, next) {
  if (old.isEqualNode(next) || old.matches?.(".verifier")) return; // a verdict is the visitor's too
  if (old.nodeType !== Node.ELEMENT_NODE) {
    old.nodeValue = next.nodeValue;
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...next.getAttributeNames()])) {
    if (kept.has(name) && old.className === next.className) continue;
    if (next.hasAttribute(name)) old.setAttribute(name, next.getAttribute(name));
    else old.removeAttribute(name);
  }
  // An element with an id, such as a score's row, stays itself when others come before it.
  const ids = new Set([...next.children].map((child) => child.id));
  for (const child of [...old.children]) if (child.id && !ids.has(child.id)) child.remove();
  let place = old.firstChild;
  for (const wanted of [...next.childNodes]) {
    const same = wanted.id ? [...old.children].find((child) => child.id === wanted.id) : !place?.id && place?.nodeName === wanted.nodeName && place;
    if (same && same === place) place = place.nextSibling;
    else old.insertBefore(same || wanted, place);
    if (same) morph(same, wanted);
    else if (wanted.id && wanted.nodeName === "TR") wanted.classList.add("fresh");
  }
  while (place) {
    const after = place.nextSibling;
    place.remove();
    place = after;
  }
}

follow();
