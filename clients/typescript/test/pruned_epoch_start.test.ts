import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test, type TestContext } from "node:test";
import { decode, encodeInt64, encodeList, encodeString8, encodeTag, encodeUnsigned } from "../src/codec.js";
import { readCommit, readHeader } from "../src/commit.js";
import { encodeValidator, readEpoch } from "../src/epoch.js";
import { PrunedError } from "../src/errors.js";
import type { Attempt, EndpointSource } from "../src/failover.js";
import type { Genesis } from "../src/genesis.js";
import { SigningKey } from "../src/keys.js";
import { Network, type NetworkOptions } from "../src/network.js";
import type { Receipt } from "../src/receipt.js";
import { Verifier } from "../src/verifier.js";

const EPOCH_LENGTH = 100;
const PIPELINE_DEPTH = 4;
const START_HEIGHT = 2 * EPOCH_LENGTH + 1;
const HOUR_MS = 3_600_000;
const CHAIN_ID = Buffer.alloc(32, 1);

function generateKeys(count: number): SigningKey[] {
  return Array.from({ length: count }, () => SigningKey.deriveFromSeed(randomBytes(32)));
}

function buildEpoch(keys: SigningKey[], number: number) {
  const validators = keys.map(({ publicKey }, index) =>
    encodeValidator({ name: `firm-${index}`, site: "site", stake: 1n, consensusKey: publicKey, peerAddress: "host:1" }),
  );
  const encoded = Buffer.concat([
    Buffer.of(1),
    ...[number, number * EPOCH_LENGTH + 1].map((value) => encodeInt64(BigInt(value))),
    ...[encodeUnsigned(4, 1), encodeUnsigned(4, 1 << 20), encodeInt64(0n), encodeInt64(BigInt(HOUR_MS))],
    ...[[encodeString8("site")], validators, []].map(encodeList),
  ]);
  return { keys, encoded, epoch: decode(encoded, readEpoch) };
}

/**
 * Epoch 1 replaces all four keys, and epoch 2 the first replacedCount. The endpoint answers a request for block
 * START_HEIGHT with refusal, and has added changeOffsetMs to the time of the last change.
 */
function createGapNetwork(context: TestContext, replacedCount: number, refusal: Error, changeOffsetMs = 0) {
  const middleKeys = generateKeys(4);
  const currentKeys = [...generateKeys(replacedCount), ...middleKeys.slice(replacedCount)];
  const epochs = [generateKeys(4), middleKeys, currentKeys].map(buildEpoch);
  const getEpochAt = (height: number) => epochs[Math.floor((height - 1) / EPOCH_LENGTH)]!;
  const signCommit = (height: number, offsetMs: number) => {
    const { epoch, keys } = getEpochAt(height);
    const encodedHeight = encodeInt64(BigInt(height));
    const header = Buffer.concat([
      ...[Buffer.of(1), CHAIN_ID, encodedHeight, Buffer.alloc(6), encodeInt64(BigInt(height + offsetMs))],
      ...[Buffer.alloc(4 * 32 + 4), epoch.hash, getEpochAt(height + PIPELINE_DEPTH).epoch.hash, Buffer.of(0)],
    ]);
    const ballot = Buffer.concat([Buffer.of(3), encodedHeight, Buffer.alloc(4), decode(header, readHeader).hash]);
    const message = Buffer.concat([encodeTag("vote"), CHAIN_ID, ballot]);
    const signatures = keys.slice(0, 3).map((key) => key.signMessage(message));
    return decode(Buffer.concat([header, ballot, Buffer.of(1, 0b111), ...signatures]), readCommit);
  };
  const genesis = { chainId: CHAIN_ID, timeMs: 0n, epoch: epochs[0]!.epoch, pipelineDepth: PIPELINE_DEPTH };
  const verifier = new Verifier(genesis as unknown as Genesis);
  for (const [index, offsetMs] of [0, changeOffsetMs].entries()) {
    const { epoch, encoded } = epochs[index + 1]!;
    const commit = signCommit(Number(epoch.startHeight) - PIPELINE_DEPTH, offsetMs);
    verifier.addEpochChange(Buffer.concat([commit.encoded, encoded]));
  }
  verifier.verifyCommit(signCommit(START_HEIGHT + 10, 10 * HOUR_MS));
  context.mock.method(verifier, "verifyDecodedReceipt", ({ commit }: Receipt) => verifier.verifyCommit(commit));
  const network = new Network({ verifier } as NetworkOptions, {} as EndpointSource);
  const fetchHeader = context.mock.method(network, "fetchHeader", () => Promise.reject(refusal));
  const attempt = { endpoint: {} } as Attempt;
  const verifyReceiptAt = (height: number, offsetMs = 0) =>
    network.verifyReceipts(attempt, [{ commit: signCommit(height, offsetMs) } as Receipt]);
  return { fetchHeader, verifyReceiptAt };
}

test("a pruned or damaged epoch start hides no earlier receipt", async (context) => {
  for (const refusal of [new PrunedError("pruned"), new Error("damaged")]) {
    const { fetchHeader, verifyReceiptAt } = createGapNetwork(context, 1, refusal);
    for (const height of [5, START_HEIGHT - PIPELINE_DEPTH, START_HEIGHT - 1]) await verifyReceiptAt(height);
    assert.equal(fetchHeader.mock.callCount(), 1);
  }
});

for (const [name, replacedCount, forgedHeight, changeOffsetMs] of [
  ["keys of an earlier epoch", 1, 5, 0],
  ["genuine change", 4, EPOCH_LENGTH + 5, 0],
  ["change with a forged time", 4, EPOCH_LENGTH + 5, 2 * HOUR_MS],
  ["forged with one faulty validator key", 2, EPOCH_LENGTH + 5, 2 * HOUR_MS],
] as const) {
  test(`a pruned epoch start allows no receipt after the end of its epoch: ${name}`, async (context) => {
    const { verifyReceiptAt } = createGapNetwork(context, replacedCount, new PrunedError("pruned"), changeOffsetMs);
    await assert.rejects(verifyReceiptAt(forgedHeight, HOUR_MS), /read block 201/);
  });
}

test("a pruned epoch start allows no receipt 1 ms after the change, even with a cached refusal", async (context) => {
  const { fetchHeader, verifyReceiptAt } = createGapNetwork(context, 1, new PrunedError("pruned"));
  // Only retired keys sign both blocks. Block 5 has the time of the change, and block 6 is 1 ms later.
  const offsetMs = START_HEIGHT - PIPELINE_DEPTH - 5;
  await assert.rejects(verifyReceiptAt(6, offsetMs), /read block 201/);
  await verifyReceiptAt(5, offsetMs);
  assert.equal(fetchHeader.mock.callCount(), 1, "the refusal of START_HEIGHT must be cached");
  await assert.rejects(verifyReceiptAt(6, offsetMs), /read block 201/);
});
