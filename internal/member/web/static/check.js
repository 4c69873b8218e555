// Checks a receipt with the Go verifier, in a worker, and shows the verdict. It serves a score's page,
// the page for any receipt, and the stand-alone page, which carries the verifier inside itself.
// Whatever comes from a receipt is set as text, never as HTML.

document.documentElement.classList.add("scripted");

let attempts = 0; // only the latest may give a verdict

document.addEventListener("submit", async (event) => {
  const form = event.target;
  if (!form.matches(".verifier")) return;
  event.preventDefault();
  if (form.dataset.state === "checking") return;
  reset(form);
  const mine = attempts;
  say(form, "checking", "Checking the proofs here in your browser…", "With many hospitals, this can take a minute.");
  try {
    const [trust, receipt, model, module] = await Promise.all([
      chosen(form, "trust"),
      chosen(form, "receipt"),
      chosen(form, "model"),
      embedded("module") ?? download(form.dataset.module, "the verifier"),
    ]);
    const began = performance.now();
    const verdict = await run(form, { module, trust, receipt, model });
    if (mine === attempts) show(form, verdict, (performance.now() - began) / 1000);
  } catch (error) {
    if (mine === attempts) say(form, "unknown", "Nothing was checked.", error.message);
  }
});

// A verdict is about the files that it was given, so it goes when they change.
document.addEventListener("change", ({ target }) => {
  if (target.form?.matches(".verifier")) reset(target.form);
});

// chosen returns the file that the visitor chose, or else the member's, or else null.
async function chosen(form, name) {
  const file = form.elements[name]?.files[0];
  if (file) return new Uint8Array(await file.arrayBuffer());
  return name in form.dataset ? download(form.dataset[name], `the ${name} file`) : null;
}

async function download(url, what) {
  const response = await fetch(url).catch(() => null);
  if (!response?.ok) throw new Error(`This member did not send ${what}. Try again, or try another member.`);
  return new Uint8Array(await response.arrayBuffer());
}

function embedded(id) {
  const element = document.getElementById(id);
  return element && Uint8Array.from(atob(element.textContent), (c) => c.charCodeAt(0));
}

function run(form, message) {
  const source = embedded("worker");
  const worker = new Worker(source ? URL.createObjectURL(new Blob([source], { type: "text/javascript" })) : form.dataset.worker);
  return new Promise((resolve, reject) => {
    worker.onmessage = ({ data }) => resolve(data);
    worker.onerror = () => reject(new Error('The verifier could not start. Try again, or use "tallyboard verify".'));
    worker.postMessage(message);
  }).finally(() => worker.terminate());
}

function show(form, verdict, seconds) {
  const { proved, failed, error } = verdict;
  if (!proved && !failed) throw new Error(error);
  const steps = proved?.steps ?? verdict.passed ?? [];
  for (const { name, detail, unchecked } of steps) mark(form, name, unchecked ? "unchecked" : "passed", detail);
  const whose = form.elements.trust.files.length ? "your trust file" : "this member’s trust file";
  const against = `${whose}, for the consortium “${verdict.consortium}” with fingerprint ${verdict.fingerprint}`;
  if (failed) {
    mark(form, failed, "failed", error);
    const headline = verdict.other_model ? "That file is not the model of this receipt." : "This receipt is not valid.";
    return say(form, "failed", headline, `It fails at the step “${failed}”, against ${against}. ${verdict.advice}`);
  }
  if (form.dataset.shown && !agrees(JSON.parse(form.dataset.shown), proved.score)) {
    return say(form, "failed", "The receipt is for another score than this page shows.", "Do not rely on this page. Tell the other members.");
  }
  for (const unused of form.querySelectorAll(".steps li:not([data-state])")) unused.hidden = true;
  const gaps = steps.filter((step) => step.unchecked).map((step) => ` The step “${step.name}” was not checked: see below.`);
  const headline = proved.short ? "Only partly checked: this is a short receipt, so no hospital’s proof was checked." : "The receipt is valid.";
  say(form, proved.short ? "unknown" : "passed", headline, `Checked in ${seconds.toFixed(1)} s against ${against}.${gaps.join("")}`);
  describe(form, proved);
}

// agrees reports whether everything in shown is the same in proved.
function agrees(shown, proved) {
  if (shown === null || typeof shown !== "object") return shown === (proved ?? null);
  if (Array.isArray(shown) && shown.length !== proved?.length) return false;
  return Object.keys(shown).every((key) => agrees(shown[key], proved?.[key]));
}

function reset(form) {
  attempts++;
  for (const added of form.querySelectorAll(".added")) added.remove();
  for (const step of form.querySelectorAll(".steps li")) {
    delete step.dataset.state;
    step.hidden = false;
  }
  say(form, "", "");
}

const outcomes = { passed: "Checked", unchecked: "Not checked", failed: "Failed" };

function mark(form, name, state, detail) {
  const steps = form.querySelector(".steps");
  let step = [...steps.children].find((li) => li.dataset.step === name);
  if (!step) {
    step = add(steps, "li");
    add(step, "strong", capital(name));
  }
  step.dataset.state = state;
  steps.insertBefore(step, steps.querySelector("li:not([data-state])"));
  add(step, "p", `${outcomes[state]}: ${detail}.`).classList.add("finding");
}

function say(form, state, headline, detail) {
  form.dataset.state = state;
  const verdict = form.querySelector(".verdict");
  verdict.replaceChildren();
  if (headline) add(verdict, "strong", headline);
  if (detail) add(verdict, "p", detail);
}

// describe says what a valid receipt is for, on the pages that do not show that already.
function describe(form, proved) {
  const place = form.querySelector(".proved");
  if (!place) return;
  const { score } = proved;
  if (score === null) {
    add(place, "h2", "What it proves");
    const ranking = (proved.ranking ?? []).map((finalist) => [finalist.team, `ranked as ${finalist.brier.toFixed(5)}`]);
    return addFacts(place, [["Challenge", proved.challenge], ["Step of its centred round", proved.tally], ...ranking]);
  }
  const subject = score ?? proved;
  const facts = [
    ["Challenge", subject.challenge],
    ["Team", subject.team],
    ["Title", subject.title],
    score ? [score.final ? "In the final, as submission" : "Submission", score.tally] : ["Training job", proved.job],
    ["Model’s SHA-256", subject.model_sha256],
    ["Covers", `${subject.records.toLocaleString("en")} records in ${subject.hospitals.length} hospitals`],
    ["Hospitals", subject.hospitals.toSorted().join(", ")],
  ];
  facts.push(...(score ? natureOf(score) : trainingOf(proved)));
  if (score) facts.push(["Inference", score.proof.words + (proved.inference_checked ? " The proofs were checked here." : score.inference_proved ? " That is on a quorum’s word." : "")]);
  if (score) facts.push(["Warning", score.warning], ["Erratum", score.erratum], ...figuresOf(score));
  // With one table, its figures are those above.
  const tables = (score?.comparison ?? score)?.tables ?? [];
  add(place, "h2", "What it proves");
  addFacts(place, facts);
  const parts = [...(tables.length > 1 ? tables : []), ...(score?.subgroups ?? [])];
  for (const part of parts) {
    const details = add(place, "details");
    add(details, "summary", part.name ?? `Subgroup ${part.column}: ${part.value}`);
    addFacts(details, figuresOf(part));
  }
  add(place, "h2", "What it does not prove");
  const limits = add(place, "ul");
  for (const limit of proved.not_proved) add(limits, "li", limit);
}

function addFacts(place, facts) {
  const list = add(place, "dl");
  list.classList.add("facts");
  for (const [name, value] of facts.filter(([, value]) => value !== undefined)) {
    add(list, "dt", name);
    add(list, "dd", value);
  }
}

// trainingOf says of a trained model what "tallyboard verify" does.
function trainingOf(job) {
  const divided = `Divided by ${job.logits_divided_by}, or the weights would be too large to prove. Classes are the same, but risks are nearer to where the class changes.`;
  const multiplied = `Multiplied by ${job.logits_multiplied_by}, or the scores would vary too little to prove. Classes are the same, but risks are surer than what was learnt.`;
  return [
    ["Rounds", `${job.rounds} of ${job.planned_rounds}`],
    ["Stopped", job.stopped],
    ["Privacy", job.epsilon === null ? "No noise: each round’s exact sum is public." : `ε ${Number(job.epsilon.toPrecision(3))}, δ ${job.delta.toExponential()}`],
    ["Parameters", job.parameters.toLocaleString("en")],
    ["Logits", job.logits_divided_by ? divided : job.logits_multiplied_by && multiplied],
  ];
}

// natureOf says what kind of score it is, which its figures cannot be read without.
function natureOf({ comparison, coverage, privacy }) {
  const noise = () => `With noise of σ ${privacy.sigma.toFixed(1)} in each count, which the intervals include` +
    `${privacy.allowed_sigma ? ", even if one hospital widened it" : ""}. ` +
    `With this score, ε ${(privacy.epsilon_spent ?? 0).toPrecision(3)} of ${privacy.epsilon} was spent.`;
  return [
    ["Left out", coverage < 1 ? `Some hospitals: those above hold ${Math.floor(1000 * coverage) / 10}% of the enrolled records.` : undefined],
    ["Compares", comparison && "Two models on the same patients. It is not ranked."],
    ["Counts", privacy.sigma > 0 ? noise() : "With no noise."],
  ];
}

// figuresOf takes a score, a table or a subgroup, of one model or of two.
function figuresOf(part) {
  const { metrics, could_move: couldMove } = part;
  const span = (ends) => ends.map((end) => end.toFixed(4)).join(" to ");
  const titleOf = (name) => name.replace("c_index", "C-index").replaceAll("_", " ").replace("r2", "R²")
    .replace(/\b(auroc|ppv|npv|mcc|f1|mae|rmse)\b/, (initials) => initials.toUpperCase());
  const leeway = (name) => couldMove?.[name] === undefined ? "" : ` ± ${couldMove[name].toFixed(4)} if misreported`;
  const compared = part.comparison ?? part;
  if ("differences" in compared) {
    const differences = (compared.differences ?? []).map(({ metric, first, second, difference, interval }) => {
      const own = typeof first === "number" && typeof second === "number" ? `${first.toFixed(4)} and ${second.toFixed(4)}, ` : "";
      return [titleOf(metric), `${own}first less second ${difference.toFixed(4)} (${span(interval)})${leeway(metric)}`];
    });
    return [...differences, ...(compared.left_out ?? []).map((name) => [titleOf(name), "left out"])];
  }
  const given = Object.entries(metrics).filter(([, value]) => typeof value === "number").map(([name, value]) => {
    const interval = metrics.intervals?.[name] ? ` (${span(metrics.intervals[name])})` : "";
    const unbinned = metrics.enclosures?.[name] ? `; ${span(metrics.enclosures[name])} without bins` : "";
    return [titleOf(name), value.toFixed(4) + interval + leeway(name) + unbinned];
  });
  return [...given, ...Object.entries(metrics.left_out ?? {}).map(([name, reason]) => [titleOf(name), `left out, because ${reason}`])];
}

function add(parent, tag, text = "") {
  const element = parent.appendChild(document.createElement(tag));
  element.className = "added";
  element.textContent = text;
  return element;
}

function capital(text) {
  return text[0].toUpperCase() + text.slice(1);
}
