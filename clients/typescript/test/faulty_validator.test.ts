// The cases of test/e2e/faultyvalidator, which the Go SDK passes too.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Client, parseGenesis, PendingError, SigningKey, Verifier } from "../src/index.js";
import { decodeHex, REPOSITORY_DIRECTORY } from "./vectors.js";

type Case = Record<
  "name" | "call" | "genesis" | "signer" | "key_seed" | "faulty_endpoint" | "honest_endpoint" | "account",
  string
> & {
  operation: Record<"id" | "debit" | "credit" | "currency", string> & { created_at_ms: number; amount: number };
  expected_balance: number;
};

/** Returns a client that knows nothing but the genesis file and endpoints. */
function createNewClient({ genesis, signer, key_seed: seed }: Case, endpoints: string[], timeoutMs: number) {
  const [verifier, key] = [new Verifier(parseGenesis(genesis)), SigningKey.deriveFromSeed(decodeHex(seed))];
  // Without a check of its chosen ID, a submission is the client's first call.
  const options = { disableFallback: true, acceptsIncompleteHistory: true };
  return new Client({ verifier, signer, key, endpoints, timeoutMs, ...options });
}

/** Returns a client that is current. */
async function createClient(faultyCase: Case, endpoints: string[], timeoutMs: number) {
  const client = createNewClient(faultyCase, endpoints, timeoutMs);
  // timeoutMs may be short for a busy machine.
  while (!(await client.getReceipt("settled-earlier").catch(() => undefined)));
  return client;
}

function buildTransfer({ operation: { created_at_ms: createdAtMs, amount, ...fields } }: Case) {
  return { kind: "transfer", ...fields, createdAtMs: BigInt(createdAtMs), amount: BigInt(amount) } as const;
}

/** Returns the answer, and the true one. */
async function makeCall(client: Client, faultyCase: Case): Promise<unknown[]> {
  const { call, account, expected_balance: balance } = faultyCase;
  const transfer = buildTransfer(faultyCase);
  switch (call) {
    case "submit":
      return [(await client.submitOperation(transfer)).result.outcome, "settled"];
    case "lookup":
      return [(await client.getReceipt(transfer.id))?.result.outcome ?? "pending", "settled"];
    case "account":
      return [(await client.getAccount(account))?.balance, BigInt(balance)];
    case "currencies":
      return [(await client.getCurrency("CHF")).decimals, 2];
  }
  assert.fail(`call ${call} is unknown`);
}

test("faulty validators", { timeout: 600_000, concurrency: 4 }, async (context) => {
  const server = spawn("go", ["run", "./test/e2e/faultyvalidator/serve"], {
    cwd: REPOSITORY_DIRECTORY,
    stdio: ["pipe", "pipe", "inherit"],
  });
  context.after(() => void server.stdin.end());
  const [line] = await once(createInterface(server.stdout), "line");
  const { cases }: { cases: Case[] } = JSON.parse(line);
  assert.ok(cases.length > 0);
  const runCase = async (faultyCase: Case) => {
    const { faulty_endpoint: faulty, honest_endpoint: honest } = faultyCase;
    const [answer] = await makeCall(await createClient(faultyCase, [faulty], 1000), faultyCase).catch((error) => [
      error,
    ]);
    assert.ok(
      answer === "pending" || answer instanceof PendingError || answer?.name === "RefusalError",
      String(answer),
    );
    const [actual, expected] = await makeCall(await createClient(faultyCase, [faulty, honest], 60_000), faultyCase);
    assert.equal(actual, expected);
  };
  await context.test("a new client refuses the answer of an ended epoch to a new operation", async () => {
    const recent = cases.find(({ name }) => name === "ended epoch rewrites its last block with a recent time")!;
    const client = createNewClient(recent, [recent.faulty_endpoint, recent.honest_endpoint], 60_000);
    await client.getAccount(recent.account); // The forged time is below that of every block that this verifies.
    const [actual, expected] = await makeCall(client, { ...recent, operation: { ...recent.operation, id: "new" } });
    assert.equal(actual, expected);
  });
  await context.test("an unresolved conflict keeps the other receipts of its batch", async () => {
    const pruned = cases.find(({ name }) => name === "original of a retry is said to be pruned")!;
    const retry = buildTransfer(pruned);
    let error: PendingError | undefined;
    // The call lasts until its timeout, which on a busy machine can pass before the batch has a result.
    for (let timeoutMs = 2000; !error?.receipts.length && timeoutMs < 100_000; timeoutMs *= 2) {
      const client = createNewClient(pruned, [pruned.faulty_endpoint], timeoutMs);
      error = await client.submitBatch([retry, { ...retry, id: "other" }]).catch((cause) => cause);
      assert.ok(error instanceof PendingError);
    }
    assert.deepEqual([error?.ids, error?.receipts.map(({ operation }) => operation.id)], [[retry.id], ["other"]]);
  });
  await Promise.all(cases.map((faultyCase) => context.test(faultyCase.name, () => runCase(faultyCase))));
});
