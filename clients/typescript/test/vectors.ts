import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { parseGenesis, Verifier } from "../src/index.js";

type Case<Fields extends string> = Record<Fields | "name", string> & { valid: boolean };

interface Vectors {
  genesis: Case<"text" | "chain_id" | "epoch_hash">[];
  batches: (Record<"chain_id" | "signer" | "seed" | "deadline_ms" | "encoded" | "id", string> & {
    operations: Record<string, string>[];
  })[];
  encodings: Case<"format" | "encoded">[];
  signatures: Case<"key" | "message" | "signature">[];
  histories: { name: string; steps: { epoch_change?: string; receipt?: string; valid: boolean }[] }[];
  receipts: (Case<"receipt" | "outcome"> & { reason?: string; epoch_changes?: string[] })[];
}

/** The tests run from clients/typescript/dist/test. */
export const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../../../../", import.meta.url));

export function readVectors<T>(fileName: string): T {
  return JSON.parse(readFileSync(`${REPOSITORY_DIRECTORY}chain/testdata/${fileName}`, "utf8"));
}

export const vectors = readVectors<Vectors>("vectors.json");

export function decodeHex(text: string): Buffer {
  return Buffer.from(text, "hex");
}

export function createVerifier(): Verifier {
  return new Verifier(parseGenesis(vectors.genesis[0]!.text));
}
