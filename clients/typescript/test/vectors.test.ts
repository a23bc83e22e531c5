import assert from "node:assert/strict";
import { test } from "node:test";
import { computeHash, decode, type Reader } from "../src/codec.js";
import { readBitmap, readCertificate, readCommit, readEpochChange, readHeader } from "../src/commit.js";
import { readEpoch } from "../src/epoch.js";
import {
  encodeReceipt,
  FormatError,
  parseGenesis,
  signBatch,
  SigningKey,
  VerificationError,
  type Operation,
} from "../src/index.js";
import { verifySignature } from "../src/keys.js";
import { buildRangePaths, computeRoot } from "../src/merkle.js";
import { computeOperationDigest, encodeOperation, readOperation } from "../src/operation.js";
import { readReceipt, readResult } from "../src/receipt.js";
import { getKeyRange, getPrefixRange, verifyAccounts, verifyRecords } from "../src/state_proof.js";
import { createVerifier, decodeHex, readVectors, vectors } from "./vectors.js";

test("genesis vectors", () => {
  for (const vector of vectors.genesis) {
    if (!vector.valid) assert.throws(() => parseGenesis(vector.text), FormatError, vector.name);
    else {
      const { chainId, epoch } = parseGenesis(vector.text);
      assert.deepEqual(
        [chainId.toString("hex"), epoch.hash.toString("hex")],
        [vector.chain_id, vector.epoch_hash],
        vector.name,
      );
    }
  }
});

test("a mistake in a genesis file is an error on the same line as in Go", () => {
  const { text, edits } = readVectors<{ text: string[]; edits: { old: string; new: string; line: number }[] }>(
    "genesis_edits.json",
  );
  const original = text.join("\n");
  for (const edit of edits) {
    assert.ok(original.includes(edit.old), edit.old);
    const parseEdited = () => parseGenesis(original.replace(edit.old, edit.new));
    if (edit.line === 0) assert.deepEqual(parseEdited(), parseGenesis(original), edit.new);
    else assert.throws(parseEdited, new RegExp(`^FormatError: line ${edit.line}: `), edit.new);
  }
});

test("batch vectors", () => {
  for (const vector of vectors.batches) {
    const operations = vector.operations.map(
      (fields) =>
        ({
          ...fields,
          createdAtMs: BigInt(fields.created_at_ms!),
          amount: BigInt(fields.amount ?? 0),
          payload: decodeHex(fields.payload ?? ""),
        }) as unknown as Operation,
    );
    const batch = signBatch(
      decodeHex(vector.chain_id),
      vector.signer,
      SigningKey.deriveFromSeed(decodeHex(vector.seed)),
      BigInt(vector.deadline_ms),
      operations,
    );
    assert.deepEqual(batch, { id: decodeHex(vector.id), encoded: decodeHex(vector.encoded) });
    assert.deepEqual(
      operations.map((operation) => computeOperationDigest(vector.signer, operation).toString("hex")),
      vector.operations.map(({ digest }) => digest),
    );
  }
});

test("encoding vectors of the formats that a client reads", () => {
  const readers: Record<string, (reader: Reader) => unknown> = {
    operation: readOperation,
    bitmap: readBitmap,
    certificate: readCertificate,
    header: readHeader,
    commit: readCommit,
    result: readResult,
    receipt: readReceipt,
    epoch: readEpoch,
    epoch_change: readEpochChange,
  };
  for (const [format, read] of Object.entries(readers)) {
    const cases = vectors.encodings.filter((vector) => vector.format === format);
    assert.ok(cases.length > 0, format);
    for (const { name, valid, encoded } of cases) {
      if (valid) decode(decodeHex(encoded), read);
      else assert.throws(() => decode(decodeHex(encoded), read), FormatError, `${format} ${name}`);
    }
  }
});

test("signature vectors", () => {
  for (const { name, valid, key, message, signature } of vectors.signatures) {
    assert.equal(verifySignature(decodeHex(key), decodeHex(message), decodeHex(signature)), valid, name);
  }
});

test("receipt vectors", () => {
  for (const vector of vectors.receipts) {
    const verifier = createVerifier();
    const verifyVector = () => {
      for (const change of vector.epoch_changes ?? []) verifier.addEpochChange(decodeHex(change));
      return verifier.verifyReceipt(decodeHex(vector.receipt));
    };
    if (!vector.valid) assert.throws(verifyVector, VerificationError, vector.name);
    else {
      const receipt = verifyVector();
      assert.deepEqual(
        [receipt.result.outcome, receipt.result.reason],
        [vector.outcome, vector.reason ?? ""],
        vector.name,
      );
      assert.equal(encodeReceipt(receipt).toString("hex"), vector.receipt, vector.name);
      assert.deepEqual(createVerifier().importReceipt(verifier.exportReceipt(receipt)), receipt, vector.name);
    }
  }
});

test("history vectors: an ended epoch extends no current history", () => {
  assert.ok(vectors.histories.length > 0);
  for (const { name, steps } of vectors.histories) {
    const verifier = createVerifier();
    for (const [index, { epoch_change: change, receipt, valid }] of steps.entries()) {
      const applyStep = () =>
        change ? verifier.addEpochChange(decodeHex(change)) : verifier.verifyReceipt(decodeHex(receipt!));
      if (valid) applyStep();
      else assert.throws(applyStep, VerificationError, `${name}, step ${index}`);
    }
  }
});

test("state proof vectors", () => {
  type Vector = Record<"name" | "state_hash" | "call" | "key" | "after" | "proof", string> & {
    expected: { is_valid: boolean };
  };
  for (const { name, call, key, after, expected, ...vector } of readVectors<Vector[]>("state_proofs.json")) {
    const range = call === "page" ? getPrefixRange(key, after) : getKeyRange(key);
    const proofArguments = [decodeHex(vector.state_hash), range, decodeHex(vector.proof)] as const;
    const verifyProof = () => {
      if (call === "record") return { value: verifyRecords(...proofArguments)[0]?.value.toString("hex") };
      const { accounts, isLast } = verifyAccounts(...proofArguments);
      const listed = accounts.map((a) => ({
        name: a.name,
        currency: a.currency,
        balance: `${a.balance}`,
        is_closed: a.isClosed,
      }));
      return { accounts: listed.length > 0 ? listed : undefined, is_last: (call === "page" && isLast) || undefined };
    };
    if (expected.is_valid)
      assert.deepEqual(JSON.parse(JSON.stringify({ is_valid: true, ...verifyProof() })), expected, name);
    else assert.throws(verifyProof, /FormatError|VerificationError/, name);
  }
});

test("every byte of a receipt is authenticated, also after its commit was verified", () => {
  const verifier = createVerifier();
  const encoded = decodeHex(vectors.receipts[0]!.receipt);
  verifier.verifyReceipt(encoded);
  for (const offset of encoded.keys()) {
    const modified = encoded.map((value, index) => (index === offset ? value ^ 1 : value));
    assert.throws(
      () => verifier.verifyReceipt(modified),
      /FormatError|VerificationError|UnknownEpochError/,
      `byte ${offset}`,
    );
  }
});

test("a leaf index from a JSON response must be a whole number", () => {
  const leaves = [0, 1].map((index) => computeHash(Buffer.of(index)));
  for (const index of [-1, 0.5, "00" as unknown as number]) {
    assert.throws(() => computeRoot(leaves[0]!, index, 2, [leaves[1]!]), /VerificationError/, `index ${index}`);
  }
});

test("every range expands to the paths of the whole tree", () => {
  for (let leafCount = 1; leafCount <= 13; leafCount++) {
    const leaves = Array.from({ length: leafCount }, (_, index) => computeHash(Buffer.of(index)));
    const paths = buildRangePaths(leaves, 0, leafCount, [], []);
    assert.equal(
      new Set(leaves.map((leaf, index) => computeRoot(leaf, index, leafCount, paths[index]!).toString("hex"))).size,
      1,
    );
    for (let first = 0; first < leafCount; first++) {
      for (let last = first; last < leafCount; last++) {
        const lastPath = last > first ? paths[last]! : [];
        assert.deepEqual(
          buildRangePaths(leaves.slice(first, last + 1), first, leafCount, paths[first]!, lastPath),
          paths.slice(first, last + 1),
        );
      }
    }
  }
});

test("values that would be rounded or replaced are refused", () => {
  const transfer = {
    kind: "transfer",
    id: "1",
    createdAtMs: 1n,
    debit: "A/a",
    credit: "B/b",
    currency: "EUR",
    amount: 1n,
  } as const;
  assert.throws(() => encodeOperation({ ...transfer, amount: 12.5 as never }), /amount 12.5 must be a positive bigint/);
  assert.throws(() => encodeOperation({ ...transfer, amount: 2n ** 63n }), /does not fit/);
  assert.throws(() => encodeOperation({ ...transfer, memo: "\ud800" }), /unpaired surrogate/);
});
