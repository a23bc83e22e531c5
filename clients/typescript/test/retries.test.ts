// Retries, late answers and connections across changes of keys.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { buildCredential } from "../src/credential.js";
import { Endpoint, parseEndpoint } from "../src/endpoint.js";
import { checkEarlierUse } from "../src/id_reuse.js";
import {
  buildWithdraw,
  generateIdentity,
  HoldEndedError,
  KeyCannotSignError,
  PendingError,
  PrunedError,
  SigningKey,
  type Group,
  type Hold,
} from "../src/index.js";
import { Verifier } from "../src/verifier.js";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";
import { startValidator } from "./mock_validator.js";

function createHold(): Hold {
  return { ...createTransfer(1n), kind: "hold", expiresAtMs: BigInt(Date.now() + 3_600_000) };
}

const LONG_TIMEOUTS = { timeoutMs: 120_000, attemptTimeoutMs: 60_000 };

/** Makes each call of an endpoint await the result of getDelay, and returns the record of the calls. */
function delayCalls(context: TestContext, getDelay: (method: string, request: object) => unknown) {
  const { callMethod } = Endpoint.prototype;
  return context.mock.method(
    Endpoint.prototype,
    "callMethod",
    async function (this: Endpoint, ...call: Parameters<typeof callMethod>) {
      await getDelay(call[0], call[1]);
      return callMethod.apply(this, call);
    },
  ).mock;
}

/** Makes Date.now continue from timeMs. */
function setClock(context: TestContext, timeMs: number): void {
  const getRealTimeMs = Date.now;
  const offsetMs = timeMs - getRealTimeMs();
  context.mock.method(Date, "now", () => getRealTimeMs() + offsetMs);
}

test("a connection whose key has retired gets a new handshake", async (context) => {
  const [serverKey, clientKey] = [1, 2].map((byte) => SigningKey.deriveFromSeed(Buffer.alloc(32, byte)));
  const { address } = await startValidator(context, () => ({}), serverKey);
  const endpoint = new Endpoint(parseEndpoint(address), buildCredential("firm-000", clientKey!));
  const { signal } = new AbortController();
  let firstKey: Buffer | undefined;
  await endpoint.callMethod("GetBlock", {}, signal, (key) => Boolean((firstKey = key)));
  // Each handshake yields another Buffer, which stands for the server's new key.
  await endpoint.callMethod("GetBlock", {}, signal, (key) => key !== firstKey);
});

describe("retries", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  before(async () => (devnet = await startDevnet()));
  after(() => devnet.stop());

  /** Applies a change of firm that names a new key last, and returns once a client sees that key. */
  async function replaceKey(firm: string, action: string): Promise<void> {
    const path = join(devnet.workDirectory, `${firm}.key`);
    const key = (await devnet.runCommand("keys", "generate", path)).trim();
    const keyFiles = [devnet.getKeyFile(firm), devnet.getKeyFile(firm, "consensus"), path];
    await devnet.applyChange(keyFiles, "--author", firm, action, firm, key);
    const client = devnet.createClient();
    for (let keys: Buffer[] = []; !keys.some((known) => known.toString("hex") === key);) {
      const member = (await client.listMembers()).get(firm)!;
      keys = [member.encryptionKey, ...member.paymentKeys.map((paymentKey) => paymentKey.key)];
    }
  }

  test("an answer to an unopened hold needs a read only when it is repeated", async (context) => {
    const payee = devnet.createClient("firm-001", LONG_TIMEOUTS);
    const calls = delayCalls(context, () => {});
    const original = createHold();
    const early = { kind: "accept", ...generateIdentity(), original } as const;
    assert.equal((await payee.submitOperation(early)).result.reason, "hold_not_open");
    assert.ok(!calls.calls.some((call) => call.arguments[0] === "GetPaymentState"));
    await devnet.createClient("firm-000").submitOperation(original);
    await payee.submitOperation({ kind: "accept", ...generateIdentity(), original });
    await assert.rejects(payee.submitOperation(early), ({ cause }) => cause instanceof HoldEndedError);
    assert.ok(calls.calls.some((call) => call.arguments[0] === "GetPaymentState"));
  });

  test("a hold's ID is remembered from the hold's end", async () => {
    const [client, verifier, hold] = [devnet.createClient(), devnet.createVerifier(), createHold()];
    await client.submitOperation(hold);
    const state = (await client.getPaymentState(hold.id))!;
    verifier.computeRetentionCutoffMs = () => hold.expiresAtMs - 1n;
    const key = { signer: "firm-000", id: hold.id, createdAtMs: hold.expiresAtMs * 2n };
    assert.throws(() => checkEarlierUse(verifier, key, state.receipt), PrunedError);
    assert.doesNotThrow(() => checkEarlierUse(verifier, key, state.receipt, { ...state, status: "hold_expired" }));
  });

  test("no receipt of a hold says settled, and none needs a second read", async (context) => {
    const [payer, payee, verifier] = [devnet.createClient(), devnet.createClient("firm-001"), devnet.createVerifier()];
    const calls = delayCalls(context, () => {});
    const hold = createHold();
    const receipts = [await payer.submitOperation(hold)];
    await payee.submitOperation({ kind: "reject", ...generateIdentity(), original: hold });
    receipts.push(...(await payer.submitBatch([hold, { kind: "cancel", id: hold.id, createdAtMs: hold.createdAtMs }])));
    assert.ok(!calls.calls.some((call) => ["GetPaymentState", "GetOperationStatus"].includes(call.arguments[0])));
    for (const receipt of [...receipts, (await payee.getReceipt(hold.id, "firm-000"))!]) {
      assert.equal(verifier.importReceipt(verifier.exportReceipt(receipt)).result.outcome, "hold_opened");
    }
    assert.equal((await payer.getPaymentState(hold.id))?.status, "hold_rejected");
  });

  test("payments that share a key move money once", async () => {
    const client = devnet.createClient();
    const [first, second] = [1n, 2n].map((amount) => createTransfer(amount, { keys: ["order-17"] }));
    const paid = await client.submitOperation(first!);
    const duplicate = await client.submitOperation(second!);
    const { outcome, originalOutcome, originalKind, matchIndex } = duplicate.result;
    assert.deepEqual([outcome, originalOutcome, originalKind, matchIndex], ["duplicate", "settled", "transfer", 1]);
    assert.deepEqual((await client.getOriginal(duplicate)).operation, paid.operation);
    assert.equal((await client.getPaymentState("order-17"))?.status, "settled");
    assert.equal((await client.getPaymentState(second!.id))?.status, "duplicate");
  });

  test("a cancel stops a generated ID that is dated ahead", async () => {
    const identity = generateIdentity(BigInt(Date.now() + 3_600_000));
    assert.equal(
      (await devnet.createClient().submitOperation({ kind: "cancel", ...identity })).result.outcome,
      "cancelled",
    );
  });

  test("a cancel shares no batch with a withdraw, which may wait for the volume", async (context) => {
    const client = devnet.createClient("firm-000", LONG_TIMEOUTS);
    const legs = [createTransfer(1n)];
    const group: Group = { kind: "group", ...generateIdentity(), expiresAtMs: createHold().expiresAtMs, legs };
    const withdraw = buildWithdraw("firm-000", group);
    await client.submitOperation(createTransfer(1n)); // It has read the chain's protocol.
    const batches = new Set<unknown>();
    delayCalls(context, (method, request) => method === "Submit" && batches.add((request as { batch: string }).batch));
    const operations = [withdraw, { kind: "cancel", ...generateIdentity() } as const];
    const receipts = await Promise.all(operations.map((operation) => client.submitOperation(operation)));
    assert.ok(receipts.every(({ result }) => result.outcome === "cancelled"));
    assert.ok(batches.size >= operations.length);
  });

  test("the returned amount is only a lower bound after the return period", async (context) => {
    const client = devnet.createClient();
    const { id, createdAtMs } = (await client.submitOperation(createTransfer(1n))).operation;
    assert.equal((await client.getPaymentState(id))?.isReturnedAmountExact, true);
    context.mock.method(Verifier.prototype, "computeRetentionCutoffMs", () => createdAtMs + 1n);
    assert.equal((await client.getPaymentState(id))?.isReturnedAmountExact, false);
  });

  test("a slow clock does not make the retry of an early answer final", async (context) => {
    const [payee, original] = [devnet.createClient("firm-001"), createHold()];
    const early = { kind: "accept", ...generateIdentity(), original } as const;
    const { timeMs } = (await payee.submitOperation(early)).commit.header;
    await devnet.createClient().submitOperation(original);
    await payee.submitOperation({ kind: "accept", ...generateIdentity(), original });
    setClock(context, Number(timeMs) - 2000);
    await assert.rejects(payee.submitOperation(early), ({ cause }) => cause instanceof HoldEndedError);
  });

  test("128 conflicts look up their originals in one round trip", async (context) => {
    const client = devnet.createClient("firm-000", LONG_TIMEOUTS);
    const transfers = Array.from({ length: 128 }, () => createTransfer(1n, { memo: "invoice 18" }));
    await client.submitBatch(transfers);
    // No lookup is answered before all have started.
    const requestedIds = new Set<string>();
    let releaseLookups = () => {};
    const barrier = new Promise<void>((resolve) => (releaseLookups = resolve));
    delayCalls(context, (method, request) => {
      if (method !== "GetOperationStatus") return;
      if (requestedIds.add((request as { id: string }).id).size === transfers.length) releaseLookups();
      return barrier;
    });
    const receipts = await Promise.all(
      transfers.map((transfer) => client.submitOperation({ ...transfer, amount: 2n })),
    );
    assert.ok(receipts.every(({ result }) => result.outcome === "conflict"));
  });

  test("the receipts of a PendingError show a retry under another encryption key as settled", async () => {
    const refused = createTransfer(1n, generateIdentity(BigInt(Date.now() + 3_600_000)));
    const batch = [createTransfer(1n, { credit: "firm-002/EUR", memo: "invoice 17" }), refused];
    for (const isRetry of [false, true]) {
      if (isRetry) await replaceKey("firm-002", "set_encryption_key");
      const error = await devnet
        .createClient()
        .submitBatch(batch)
        .catch((cause) => cause);
      assert.ok(error instanceof PendingError);
      assert.deepEqual([error.ids, error.receipts.map(({ result }) => result.outcome)], [[refused.id], ["settled"]]);
    }
  });

  test("a settled group needs no current approval", async () => {
    const [settled, unsent] = [0, 1].map(() => {
      const legs = [createTransfer(1n, { ...generateIdentity(), debit: "firm-003/EUR" })];
      const group: Group = { kind: "group", ...generateIdentity(), expiresAtMs: createHold().expiresAtMs, legs };
      return devnet.createClient("firm-003").approveOperation(group, "firm-000");
    });
    await devnet.createClient().submitOperation(settled!);
    await replaceKey("firm-003", "set_payment_keys");
    assert.equal((await devnet.createClient().submitOperation(settled!)).result.outcome, "settled");
    await assert.rejects(devnet.createClient().submitOperation(unsent!), KeyCannotSignError);
  });
});
