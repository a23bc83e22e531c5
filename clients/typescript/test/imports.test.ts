import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { REPOSITORY_DIRECTORY } from "./vectors.js";

const SOURCE_DIRECTORY = `${REPOSITORY_DIRECTORY}clients/typescript/src/`;

/** Imports of types count too. */
function listImports(fileName: string): string[] {
  const source = readFileSync(SOURCE_DIRECTORY + fileName, "utf8");
  return [...source.matchAll(/"\.\/(\w+)\.js"/g)].map(([, name]) => `${name}.ts`);
}

test("the source files have no import cycle", () => {
  const checked = new Set<string>();
  const checkFile = (fileName: string, importers: string[]) => {
    const path = [...importers, fileName];
    assert.ok(!importers.includes(fileName), `import cycle: ${path.slice(path.indexOf(fileName)).join(" -> ")}`);
    if (checked.has(fileName)) return;
    for (const imported of listImports(fileName)) checkFile(imported, path);
    checked.add(fileName);
  };
  checkFile("index.ts", []);
  assert.deepEqual([...checked].sort(), readdirSync(SOURCE_DIRECTORY).sort(), "index.ts must reach every file");
});
