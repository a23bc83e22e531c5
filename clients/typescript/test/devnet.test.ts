// Submissions and reads against four validator processes.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { PendingError, RefusalError, RefusedCopyError, type Account, type Operation } from "../src/index.js";
import { createIdentity, createTransfer, runProgram, startDevnet, type Devnet } from "./devnet.js";

function countSockets(): number {
  const { libuv } = process.report.getReport() as { libuv: { type: string }[] };
  return libuv.filter(({ type }) => type === "tcp").length;
}

describe("devnet", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  before(async () => (devnet = await startDevnet()));
  after(() => devnet.stop());

  async function verifyWithGoClient(receiptText: string): Promise<void> {
    writeFileSync(join(devnet.workDirectory, "receipt.json"), receiptText);
    assert.match(
      await devnet.runCommand("receipt", "verify", "receipt.json", "--genesis", devnet.genesisFile),
      /settled/,
    );
  }

  test("concurrent transfers, and one after them, share one connection to a validator", async () => {
    const client = devnet.createClient("firm-000", { endpoints: devnet.endpoints.slice(0, 1), disableFallback: true });
    const initialCount = countSockets();
    const submissions = [];
    for (let index = 0; index < 600; index++) {
      submissions.push(client.submitOperation(createTransfer(1n)));
      await new Promise(setImmediate); // Each is then a batch of its own, up to the limit of outstanding ones.
    }
    const receipts = [...(await Promise.all(submissions)), await client.submitOperation(createTransfer(1n))];
    assert.deepEqual(new Set(receipts.map(({ result }) => result.outcome)), new Set(["settled"]));
    assert.equal(countSockets(), initialCount + 1);
  });

  test("an ID has one outcome across retry, conflict, cancel and look-up", async () => {
    const client = devnet.createClient();
    const transfer = createTransfer(1250n, { memo: "Rechnung № 7" });
    assert.equal(await client.getReceipt(transfer.id), undefined);
    const original = await client.submitOperation(transfer);
    assert.deepEqual([original.result.outcome, original.result.original], ["settled", undefined]);
    const position = { height: original.commit.header.height, index: original.index };
    for (const receipt of [await client.submitOperation(transfer), (await client.getReceipt(transfer.id))!]) {
      assert.deepEqual(
        receipt.result.original ?? { height: receipt.commit.header.height, index: receipt.index },
        position,
      );
    }
    for (const change of [{ amount: 1n }, { memo: "Rechnung № 8" }]) {
      assert.equal((await client.submitOperation({ ...transfer, ...change })).result.outcome, "conflict");
    }
    const cancel = await client.submitOperation({ kind: "cancel", id: transfer.id, createdAtMs: transfer.createdAtMs });
    assert.equal(cancel.result.outcome, "settled");
  });

  test("each operation of a batch gets its own receipt", async () => {
    const client = devnet.createClient();
    const operations = Array.from({ length: 37 }, (_, index) =>
      createTransfer(index === 20 ? 2n ** 62n + 1n : 1n, { memo: "" }),
    );
    await client.submitOperation(operations[5]!); // The answer then spans two blocks.
    const receipts = await client.submitBatch(operations);
    assert.deepEqual(
      receipts.map(({ operation }) => operation),
      operations,
    );
    assert.deepEqual(
      receipts.map(({ result }) => result.reason || result.outcome),
      operations.map(({ amount }) => (amount > 1n ? "insufficient_funds" : "settled")),
    );
  });

  test("a refused operation stays pending, can be cancelled, and does not affect its batch", async () => {
    const client = devnet.createClient();
    const [current, future] = [
      createTransfer(1n),
      createTransfer(1n, { createdAtMs: BigInt(Date.now() + 86_400_000) }),
    ];
    const [concurrent, error] = await Promise.all([
      client.submitOperation(createTransfer(1n)),
      client.submitBatch([current, future]).catch((error) => error),
    ]);
    assert.equal(concurrent.result.outcome, "settled");
    assert.ok(error instanceof PendingError && error.cause instanceof RefusedCopyError, String(error));
    assert.deepEqual([error.ids, error.receipts.map(({ operation }) => operation.id)], [[future.id], [current.id]]);
    const cancel = await client.submitOperation({ kind: "cancel", id: future.id, createdAtMs: future.createdAtMs });
    assert.equal(cancel.result.outcome, "cancelled");
  });

  test("a key of another firm is refused", async () => {
    const client = devnet.createClient("firm-000", { key: devnet.readKey(devnet.getKeyFile("firm-001")) });
    await assert.rejects(client.submitOperation(createTransfer(1n)), RefusalError);
  });

  test("balances are proven, and include what another client has just paid", async () => {
    const reader = devnet.createClient("firm-002", { endpoints: devnet.endpoints.toReversed() });
    const { balance } = (await reader.getAccount("firm-002/USD"))!;
    await devnet.runClientCommand("firm-003", "transfer", "firm-003/USD", "firm-002/USD", "0.05", "USD");
    const account = (await reader.getAccount("firm-002/USD"))!;
    assert.deepEqual([account.balance, account.currency, account.isProven], [balance + 5n, "USD", true]);
    assert.equal(await reader.getAccount("firm-002/absent"), undefined);
  });

  test("a listing spans pages and omits closed accounts", async () => {
    const client = devnet.createClient("firm-002");
    const names = Array.from({ length: 1100 }, (_, index) => `firm-002/customer-${1000 + index}`);
    const openings = names.map((credit): Operation => ({
      kind: "open_account",
      ...createIdentity(),
      credit,
      currency: "EUR",
    }));
    await client.submitBatch([...openings, { kind: "close_account", ...createIdentity(), debit: names[999]! }]);
    const accounts: Account[] = [];
    for await (const account of client.listAccounts("firm-002/customer-")) accounts.push(account);
    assert.deepEqual(
      accounts.map(({ name }) => name),
      names.toSpliced(999, 1),
    );
  });

  test("the example prints a receipt file that the Go client verifies", async () => {
    const example = fileURLToPath(new URL("../examples/transfer.js", import.meta.url));
    const connection = [devnet.genesisFile, devnet.getKeyFile("firm-000"), devnet.endpoints.join()];
    const { stdout } = await runProgram(process.execPath, [
      example,
      ...connection,
      "firm-000/EUR",
      "firm-003/EUR",
      "1250",
      "EUR",
    ]);
    await verifyWithGoClient(stdout);
  });

  test("receipts verify through a change of stake", async () => {
    const verifier = devnet.createVerifier();
    const client = devnet.createClient("firm-000", { verifier });
    const voters = ["firm-000", "firm-001", "firm-002"].map((firm) => devnet.getKeyFile(firm, "consensus"));
    await devnet.applyChange(voters, "set_stake", "firm-001", "2");
    let receipt;
    do receipt = await client.submitOperation(createTransfer(1n));
    while (verifier.getEpochAt(receipt.commit.header.height).number === 0n);
    assert.deepEqual(
      verifier.getLatestEpoch().validators.map(({ stake }) => stake),
      [1n, 2n, 1n, 1n],
    );
    await verifyWithGoClient(verifier.exportReceipt(receipt));
  });
});
