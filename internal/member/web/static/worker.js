
// The worker runs the verifier away from the page, which stays responsive. Go's wasm_exec.js comes before this.
onmessage = async ({ data: { module, trust, receipt, model } }) => {
  try {
    const unpacked = new Blob([module]).stream().pipeThrough(new DecompressionStream("gzip"));
    const go = new Go();
    const { instance } = await WebAssembly.instantiate(await new Response(unpacked).arrayBuffer(), go.importObject);
    go.run(instance);
    postMessage(JSON.parse(check(trust, receipt, model)));
  } catch (error) {
    postMessage({ error: `The verifier could not run in this browser (${error.message}). Use "tallyboard verify".` });
  }
};
