// Calls with different deadlines that share one read.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Encryptor } from "../src/encryptor.js";
import { PendingError, SigningKey, StaleError } from "../src/index.js";
import { Network } from "../src/network.js";
import { createTransfer } from "./devnet.js";
import { createVerifier } from "./vectors.js";

/** Returns a network that confirms no height before endStall is called. */
function createStalledNetwork(context: TestContext) {
  const network = new Network(
    { verifier: createVerifier(), attemptTimeoutMs: 5000, maxBlockAgeMs: 10_000, observerKeys: [] },
    { listEndpoints: () => [], reportOutage: () => {}, isSearching: false },
  );
  let isStalled = true;
  const endStall = () => void (isStalled = false);
  context.after(endStall);
  const { mock } = context.mock.method(network, "checkHeight", async (deadlineMs: number) => {
    while (isStalled) {
      if (performance.now() >= deadlineMs) throw new PendingError([], new StaleError("the chain is stalled"));
      await sleep(1);
    }
  });
  context.mock.method(network, "confirmRecentHeight", (deadlineMs: number) => network.confirmHeight(deadlineMs));
  return { network, endStall, mock };
}

test("a height check continues after the deadline of the call that started it", async (context) => {
  const { network, endStall } = createStalledNetwork(context);
  await Promise.all([
    assert.rejects(network.confirmHeight(performance.now() + 20), PendingError).then(endStall),
    network.confirmHeight(Infinity),
  ]);
});

test("a call leaves a shared height check at its own deadline", { timeout: 60_000 }, async (context) => {
  const { network, endStall, mock } = createStalledNetwork(context);
  await Promise.all([
    network.confirmHeight(Infinity),
    assert.rejects(network.confirmHeight(performance.now()), PendingError).then(endStall),
  ]);
  assert.equal(mock.callCount(), 1);
});

test("a shared height check that fails before its deadline is not repeated", async (context) => {
  const { network, mock } = createStalledNetwork(context);
  mock.mockImplementation(() => Promise.reject(new PendingError([], new Error("refused"))));
  await Promise.all([0, 1].map(() => assert.rejects(network.confirmHeight(Infinity), /refused/)));
  assert.equal(mock.callCount(), 1);
});

test("a read of the members' keys continues after the deadline of the call that started it", async (context) => {
  const { network, endStall } = createStalledNetwork(context);
  const key = SigningKey.deriveFromSeed(Buffer.alloc(32, 1));
  const encryptor = new Encryptor({ signer: "firm-000", key, encryptionKeys: [], publicMemos: false }, network);
  const transfer = createTransfer(1n, { memo: "invoice" });
  await Promise.all([
    assert.rejects(encryptor.encryptDetails(transfer, performance.now() + 20), PendingError).then(endStall),
    // Only a completed read shows that the chain of the vectors runs protocol 1.
    assert.rejects(encryptor.encryptDetails(transfer, Infinity), /still runs protocol 1/),
  ]);
});
