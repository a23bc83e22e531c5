// Faults of four validator processes.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { PendingError, StaleError } from "../src/index.js";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";

describe("failover", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  before(async () => (devnet = await startDevnet()));
  after(() => devnet.stop());

  test("a client leaves its only endpoint, frozen, for a published address before any request times out", async () => {
    const client = devnet.createClient("firm-000", {
      endpoints: devnet.endpoints.slice(0, 1),
      attemptTimeoutMs: 120_000,
    });
    await client.submitOperation(createTransfer(1n));
    await devnet.applyAction("pause", "firm-000");
    const { commit } = await client.submitOperation(createTransfer(1n, { memo: "needs the members' keys" }));
    assert.ok((await client.getAccount("firm-000/EUR"))!.height >= commit.header.height);
    await devnet.applyAction("resume", "firm-000");
  });

  test("a new client whose only endpoint is down finds addresses on the peer ports, unless disabled", async () => {
    await devnet.applyAction("kill", "firm-000");
    const endpoints = devnet.endpoints.slice(0, 1);
    const receipt = await devnet.createClient("firm-000", { endpoints }).submitOperation(createTransfer(1n));
    assert.equal(receipt.result.outcome, "settled");
    const restricted = devnet.createClient("firm-000", { endpoints, disableFallback: true, timeoutMs: 500 });
    await assert.rejects(restricted.submitOperation(createTransfer(1n)), PendingError);
  });

  test("no balance is returned from a chain whose latest block is old", async () => {
    await devnet.applyAction("kill", "firm-001");
    const client = devnet.createClient("firm-002", {
      endpoints: devnet.endpoints.slice(2),
      disableFallback: true,
      maxBlockAgeMs: 100,
      timeoutMs: 1000,
    });
    const readBalance = () => client.getAccount("firm-002/EUR").catch((error) => error);
    while (!((await readBalance()).cause instanceof StaleError)) await sleep(50);
    assert.ok((await readBalance()) instanceof PendingError);
  });
});
