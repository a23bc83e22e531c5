import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { generateIdentity, LinkedIdentifierError, PendingError, type Client, type Operation } from "../src/index.js";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";

describe("the alias of a chosen ID", { timeout: 120_000 }, () => {
  let devnet: Devnet;
  let payer: Client;

  before(async () => {
    devnet = await startDevnet();
    payer = devnet.createClient("firm-000");
  });
  after(() => devnet.stop());

  const submitForOutcome = async (operation: Operation, client = payer) =>
    (await client.submitOperation(operation)).result.outcome;

  /** Returns a payment in the form that an import gives to one with a UETR and transactionId. */
  const createImported = async (transactionId: string, client = payer, debit = "firm-000/EUR") =>
    createTransfer(5n, { debit, keys: [await client.deriveReferenceKey(transactionId)] });

  test("is no reason for a conflict between an imported row and its retry without keys", async () => {
    const retry = createTransfer(5n, { id: "row" });
    const imported = await payer.submitOperation({ ...retry, keys: [await payer.deriveReferenceKey("row")] });
    const repeat = await payer.submitOperation(retry);
    assert.deepEqual([repeat.result.outcome, repeat.commit.header.height], ["settled", imported.commit.header.height]);
    assert.equal(await submitForOutcome({ ...retry, amount: 6n } as Operation), "conflict");
  });

  test("keeps a transfer and an import with its ID as the TxId from both paying", async () => {
    const imported = await createImported("first");
    assert.equal(await submitForOutcome(imported), "settled");
    const duplicate = await payer.submitOperation(createTransfer(5n, { id: "first" }));
    assert.deepEqual([duplicate.result.outcome, duplicate.result.matchIndex], ["duplicate", 3]);
    assert.equal((await payer.getOriginal(duplicate)).operation.id, imported.id);

    assert.equal(await submitForOutcome(createTransfer(5n, { id: "second", memo: "private" })), "settled");
    const later = await createImported("second");
    assert.equal((await payer.getPaymentState(later.keys![0]!))?.operation.id, "second");
    assert.equal(await submitForOutcome(later), "duplicate");
  });

  test("is not reported as failed, since no receipt proves it", async () => {
    assert.equal(await submitForOutcome(createTransfer(1n << 60n, { id: "unfunded" })), "rejected");
    const key = await payer.deriveReferenceKey("unfunded");
    await assert.rejects(payer.getReceipt(key), /does not prove/);
    await assert.rejects(payer.getPaymentState(key), /does not prove/);
    assert.equal((await payer.getPaymentState("unfunded"))?.status, "rejected");
  });

  test("is the lower case of a UUID", async () => {
    const transfer = createTransfer(5n);
    assert.equal(await submitForOutcome(transfer), "settled");
    assert.equal(await submitForOutcome({ ...transfer, id: transfer.id.toUpperCase() }), "duplicate");
  });

  test("is not reported as cancelled if an import has linked it to a payment", async () => {
    const createdAtMs = BigInt(Date.now());
    const formatLinkKey = (digit: string) => `ref-${digit.repeat(32)}`;
    const isLinked = (error: unknown) => error instanceof PendingError && error.cause instanceof LinkedIdentifierError;
    const [asKey, asId] = [createTransfer(5n), createTransfer(5n)];
    for (const [transfer, id, key] of [
      [asKey, formatLinkKey("1"), asKey.id],
      [asId, asId.id, formatLinkKey("2")],
    ] as const) {
      assert.equal(await submitForOutcome({ kind: "cancel", id, keys: [key], createdAtMs }), "cancelled");
      assert.equal((await payer.getPaymentState(transfer.id))?.status, "duplicate");
      await assert.rejects(payer.getReceipt(transfer.id), isLinked);
      await assert.rejects(payer.submitOperation(transfer), isLinked);
      await assert.rejects(payer.submitOperation({ kind: "cancel", id: transfer.id, createdAtMs }), isLinked);
      const keys = [await payer.deriveReferenceKey(`beside ${id}`), transfer.id];
      await assert.rejects(payer.submitOperation({ kind: "cancel", ...generateIdentity(), keys }), isLinked);
    }
    assert.equal(await submitForOutcome({ kind: "cancel", id: formatLinkKey("3"), createdAtMs }), "cancelled");
    assert.equal((await payer.getPaymentState(formatLinkKey("3")))?.status, "cancelled");
  });

  test("is consumed by a cancel, a group and an encrypted leg", async () => {
    const createdAtMs = BigInt(Date.now());
    assert.equal(await submitForOutcome({ kind: "cancel", id: "cancelled", createdAtMs }), "cancelled");
    const legs = [
      createTransfer(5n, { id: "private-leg", createdAtMs, memo: "private" }),
      await payer.encryptDetails(createTransfer(5n, { id: "plain-leg", createdAtMs })),
    ];
    const group = { kind: "group", id: "group", createdAtMs, expiresAtMs: createdAtMs + 100_000n, legs } as const;
    assert.equal(await submitForOutcome(group), "settled");
    assert.equal((await payer.withdrawGroup(await payer.encryptDetails(group))).result.outcome, "settled");
    for (const id of ["cancelled", "group", "private-leg", "plain-leg"]) {
      assert.equal(await submitForOutcome(await createImported(id)), "duplicate", id);
    }
  });

  test("leaves a group without memos unchanged, so that its withdraw finds it", async () => {
    const legs = [createTransfer(5n, { id: "unprepared-leg", debit: "firm-003/EUR" })];
    const client = devnet.createClient("firm-003"); // It has not imported, so the ledger requires no alias.
    const identity = generateIdentity();
    const group = { kind: "group", ...identity, expiresAtMs: identity.createdAtMs + 100_000n, legs } as const;
    assert.equal(await submitForOutcome(group, client), "settled");
    assert.equal((await client.withdrawGroup(group)).result.outcome, "settled");
  });

  test("equals the key of wickerline import", async () => {
    const transfer = createTransfer(500n, { id: "inv-1" });
    assert.equal(await submitForOutcome(transfer), "settled");
    const { alias } = await payer.encryptDetails(transfer);
    const row = `inv-2,${new Date().toISOString()},firm-000/EUR,firm-001/EUR,5.00,EUR`;
    const file = join(devnet.workDirectory, "payments.csv");
    writeFileSync(file, `id,created_at,debit_account,credit_account,amount,currency\n${row}\n`);
    await devnet.runClientCommand("firm-000", "import", file, "--results", "results.csv");
    const key = (await payer.encryptDetails({ ...transfer, id: "inv-2" })).alias?.key;
    assert.notEqual(key, alias?.key);
    assert.equal((await payer.getReceipt(key!))?.operation.id, "inv-2");
  });

  test("keeps the order of a batch after a new blinding key", async () => {
    const { path, publicKey, key } = await devnet.generateKey("order.key");
    const client = devnet.createClient("firm-001", { encryptionKeys: [key], idHistory: () => undefined });
    const terms = { debit: "firm-001/EUR", credit: "firm-000/EUR" };
    assert.equal(await submitForOutcome(createTransfer(5n, { ...terms, id: "before" }), client), "settled");
    const signingKeys = [devnet.getKeyFile("firm-001"), devnet.getKeyFile("firm-001", "consensus"), path];
    await devnet.applyChange(signingKeys, "--author", "firm-001", "set_encryption_key", "firm-001", publicKey);
    const [first, second] = await client.submitBatch([
      createTransfer(5n, { ...terms, id: "first" }),
      createTransfer(5n, { ...terms, ...generateIdentity() }),
    ]);
    assert.deepEqual([second!.commit.header.height, second!.index], [first!.commit.header.height, first!.index + 1]);
  });

  test("follows a new blinding key, and is omitted without its secret", async () => {
    const { path, publicKey, key } = await devnet.generateKey("encryption.key");
    const [client, keyless] = [
      devnet.createClient("firm-002", { encryptionKeys: [key], idHistory: () => undefined }),
      devnet.createClient("firm-002"),
    ];
    const createPayment = (id: string) => createTransfer(5n, { id, debit: "firm-002/EUR" });
    assert.equal(await submitForOutcome(createPayment("before"), client), "settled");

    const signingKeys = [devnet.getKeyFile("firm-002"), devnet.getKeyFile("firm-002", "consensus"), path];
    const change = ["--author", "firm-002", "set_encryption_key", "firm-002", publicKey];
    await devnet.applyChange(signingKeys, ...change);
    const imported = await createImported("after", client, "firm-002/EUR");
    assert.equal(await submitForOutcome(imported, client), "settled");
    const payments = [createTransfer(5n, { debit: "firm-002/EUR" }), createPayment("after"), createPayment("new")];
    const receipts = await client.submitBatch(payments);
    assert.deepEqual(
      receipts.map(({ result }) => result.outcome),
      ["settled", "duplicate", "settled"],
    );
    assert.equal(receipts[0]!.result.original, undefined, "expected the receipt of the first copy");
    assert.equal(await submitForOutcome(payments[2]!, keyless), "settled");
  });
});
