// Builds the assets that the Go binary embeds.
import { readFile, writeFile } from "node:fs/promises";
import { build } from "esbuild";

process.chdir(import.meta.dirname);
const options = { bundle: true, minify: true, format: "esm", target: "es2022", legalComments: "none" };
// The AAC encoder is a file of its own: it is large, rarely changes, and its licence lets users replace it.
await build({
  ...options,
  entryPoints: ["src/aac-encoder.ts"],
  outdir: "dist",
  banner: { js: "/*! Contains Mediabunny (MPL-2.0) and FFmpeg's AAC encoder (LGPL-2.1-or-later). See LICENSES.txt. */" },
});
await build({ ...options, entryPoints: ["src/publisher.ts"], outdir: "dist", external: ["./aac-encoder.js"] });
await build({
  ...options,
  entryPoints: ["page/page.ts", "page/page.css"],
  outdir: "dist",
  plugins: [
    {
      name: "package",
      setup: ({ onResolve }) => onResolve({ filter: /src\/publisher$/ }, () => ({ path: "./publisher.js", external: true })),
    },
  ],
});

const { devDependencies } = JSON.parse(await readFile("package.json", "utf8"));
const encoder = "@mediabunny/aac-encoder";
const licences = {
  [`aac-encoder.js: the npm packages mediabunny and ${encoder} ${devDependencies[encoder]}, which have the source`]: `${encoder}/LICENSE`,
  [`aac-encoder.js: FFmpeg. The README of ${encoder} names the revision and the build commands`]: `${encoder}/licenses/ffmpeg/COPYING.LGPLv2.1`,
  "publisher.js: xxhash-wasm": "xxhash-wasm/LICENSE.md",
};
let text = "";
for (const [title, path] of Object.entries(licences))
  text += `== ${title}\n\n${await readFile(`node_modules/${path}`, "utf8")}\n`;
await writeFile("dist/LICENSES.txt", text);
