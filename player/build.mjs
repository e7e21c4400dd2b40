// Builds the assets that the Go binary embeds. With --check it writes nothing,
// and fails if a committed asset differs from its sources.
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { dirname, relative } from "node:path";
import { build } from "esbuild";

/** Each output file and the TypeScript or CSS entry point that is bundled into it. */
const bundles = {
  "dist/player.js": "src/player.ts",
  "dist/hls-controller.js": "src/hls-controller.ts",
  "dist/watch.js": "watch/main.ts",
  "dist/watch.css": "watch/watch.css",
};

/** Each output file and the file that is copied to it. */
const copies = {
  "dist/hls.min.js": "node_modules/hls.js/dist/hls.min.mjs",
  "dist/hls.LICENSE.txt": "node_modules/hls.js/LICENSE",
};

process.chdir(import.meta.dirname);
const outputs = new Map();
for (const [outfile, entryPoint] of Object.entries(bundles)) {
  const options = { bundle: true, minify: true, format: "esm", target: "es2022", write: false };
  const { outputFiles } = await build({ ...options, entryPoints: [entryPoint], outfile });
  for (const file of outputFiles) outputs.set(relative(".", file.path), Buffer.from(file.contents));
}
for (const [output, source] of Object.entries(copies)) outputs.set(output, await readFile(source));

for (const [path, contents] of outputs) {
  if (!process.argv.includes("--check")) {
    await mkdir(dirname(path), { recursive: true });
    await writeFile(path, contents);
  } else if (!contents.equals(await readFile(path).catch(() => Buffer.alloc(0)))) {
    console.error(`${path} is out of date: run "npm run build" in player/ and commit the result`);
    process.exitCode = 1;
  }
}
