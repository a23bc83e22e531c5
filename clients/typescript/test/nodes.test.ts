// An observer, and a validator without its remote signer, over mutual TLS.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";

describe("observers and remote signers", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  let layout: { members: { admin_address: string }[]; observers: { api_address: string }[] };
  before(async () => {
    devnet = await startDevnet("--remote-signers", "--observers-per-site", "1");
    layout = JSON.parse(readFileSync(join(devnet.workDirectory, "devnet", "devnet.json"), "utf8"));
  });
  after(() => devnet.stop());

  test("an observer whose key is listed serves a receipt, and submissions go to a validator", async () => {
    const observerKeys = [
      (await devnet.runCommand("keys", "show", devnet.getKeyFile("observer-000", "consensus"))).trim(),
    ];
    const [observer, transfer] = [`https://${layout.observers[0]!.api_address}`, createTransfer(1n)];
    const payer = devnet.createClient("firm-000", { endpoints: [observer, ...devnet.endpoints], observerKeys });
    const { result } = await payer.submitOperation(transfer);
    const options = { endpoints: [observer], disableFallback: true };
    const reader = devnet.createClient("firm-000", { ...options, observerKeys });
    let receipt;
    while (!(receipt = await reader.getReceipt(transfer.id))) await sleep(20);
    assert.deepEqual(receipt.result, result);
    await assert.rejects(devnet.createClient("firm-000", { ...options, timeoutMs: 2000 }).getAccount("firm-000/EUR"));
  });

  test("a validator whose signer is down still takes a new connection", async () => {
    await devnet.applyAction("kill", "firm-000-signer");
    const statusUrl = `http://${layout.members[0]!.admin_address}/status.json`;
    while (!(await (await fetch(statusUrl)).text()).includes("remote_signer_failure")) await sleep(20);
    const client = devnet.createClient("firm-000", { endpoints: devnet.endpoints.slice(0, 1), disableFallback: true });
    assert.equal((await client.submitOperation(createTransfer(1n))).result.outcome, "settled");
  });
});
