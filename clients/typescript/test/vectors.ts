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
  receipts: (Case<"receipt" | "outcome"> & { reason?: string; epoch_changes?: string[] })[];
}

/** The tests run from clients/typescript/dist/test. */
export const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../../../../", import.meta.url));

export const vectors: Vectors = JSON.parse(readFileSync(REPOSITORY_DIRECTORY + "chain/testdata/vectors.json", "utf8"));

export function decodeHex(text: string): Buffer {
  return Buffer.from(text, "hex");
}

export function createVerifier(): Verifier {
  return new Verifier(parseGenesis(vectors.genesis[0]!.text));
}
