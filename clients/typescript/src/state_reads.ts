// Reads of the ledger's state. Each is proven against the header of a current block.
import { decode, validateAccount, validateCurrency, type Reader } from "./codec.js";
import { requireProof } from "./errors.js";
import type { Attempt } from "./failover.js";
import { decodeBase64, type StateResponse } from "./messages.js";
import type { Network } from "./network.js";
import { getPrefixRange, verifyAccounts, verifyRecords, type AccountState, type KeyRange } from "./state_proof.js";

const MEMBER_RECORD_PREFIX = "member/";

export interface Account extends Omit<AccountState, "isClosed"> {
  /** The height after whose block the account had this state. */
  height: bigint;
  /** False for one validator's statement on a chain that still runs protocol 1, which has no such proofs. */
  isProven: boolean;
}

export interface AccountPage {
  accounts: Account[];
  /** The name after which the next page starts, unless this page is the last. */
  nextAfter?: string;
}

/** What a payment key may do. Amounts are minor units per operation, and 0 is no bound. */
export interface KeyRole {
  isReadOnly: boolean;
  /** If not empty, the only currencies that the key may pay. Above approvalThreshold a second key must approve. */
  limits: { currency: string; maxAmount: bigint; approvalThreshold: bigint }[];
}

/** A firm or an issuer. */
export interface Member {
  paymentKeys: ({ key: Buffer } & KeyRole)[];
  /** Those that an issuer may issue. */
  currencies: string[];
  /** The Ed25519 key for whose X25519 form others encrypt details. */
  encryptionKey: Buffer;
}

function readKeyRole(reader: Reader): KeyRole {
  const readLimit = () => ({
    currency: reader.readString(),
    maxAmount: reader.readInt64(),
    approvalThreshold: reader.readInt64(),
  });
  return { isReadOnly: reader.readBoolean(), limits: reader.readList(readLimit) };
}

export function readMember(reader: Reader): Member {
  const keys = reader.readList(() => reader.readFixed(32));
  const currencies = reader.readList(() => reader.readString());
  return {
    currencies,
    paymentKeys: keys.map((key) => ({ key, ...readKeyRole(reader) })),
    encryptionKey: reader.readFixed(32),
  };
}

/** Reports whether the block at the verified height, and so every later one, has state proofs. */
export function usesProtocolV2({ verifier, verifiedHeight }: Network): boolean {
  return verifier.getEpochAt(verifiedHeight).parameters.protocolVersion >= 2;
}

async function fetchProof(network: Network, attempt: Attempt, method: string, request: object) {
  const minHeight = network.verifiedHeight;
  const { tip, proof } = await network.callMethod<StateResponse>(attempt, method, request);
  return { header: await network.verifyCommit(attempt, tip?.commit, minHeight), proof: decodeBase64(proof) };
}

/** Protocol 1 has no proofs, so this checks only the height, the order and the range. */
async function fetchUnprovenAccounts(
  network: Network,
  attempt: Attempt,
  method: string,
  request: object,
  range: KeyRange,
): Promise<AccountPage> {
  const minHeight = network.verifiedHeight;
  const response = await network.callMethod<StateResponse>(attempt, method, request);
  const isAtMinHeight = response.tip?.height === String(minHeight); // Such a tip has no commit.
  const { height } = isAtMinHeight
    ? { height: minHeight }
    : await network.verifyCommit(attempt, response.tip?.commit, minHeight);
  requireProof(!usesProtocolV2(network), "the chain has activated protocol 2, so the answer needs a proof");
  const listed = response.account ? [response.account] : (response.accounts ?? []);
  const accounts = listed.map(({ name, currency, balance }, index) => {
    const isInOrder = name >= range.start && name < range.end && name > (listed[index - 1]?.name ?? "");
    requireProof(isInOrder, `account ${JSON.stringify(name)} is out of order or outside the requested range`);
    const fields = {
      name: validateAccount("account", name),
      currency: validateCurrency(currency),
      balance: BigInt(balance),
    };
    return { ...fields, held: 0n, requiresHolds: false, height, isProven: false };
  });
  return { accounts, nextAfter: accounts.at(-1)?.name };
}

/** Returns the first open accounts of range, which request selects for method. */
export async function fetchAccounts(
  network: Network,
  deadlineMs: number,
  method: string,
  request: object,
  range: KeyRange,
): Promise<AccountPage> {
  await network.confirmHeight(deadlineMs);
  return network.fetchAnswer(deadlineMs, async (attempt) => {
    if (!usesProtocolV2(network)) return fetchUnprovenAccounts(network, attempt, method, request, range);
    const { header, proof } = await fetchProof(network, attempt, method, { ...request, with_proof: true });
    const { accounts, isLast } = verifyAccounts(header.stateHash, range, proof);
    return {
      accounts: accounts.flatMap(({ isClosed, ...state }) =>
        isClosed ? [] : { ...state, height: header.height, isProven: true },
      ),
      nextAfter: isLast ? undefined : accounts.at(-1)!.name,
    };
  });
}

/** Returns the firms and issuers by name, or undefined if the chain still runs protocol 1. */
export async function fetchMembers(network: Network, deadlineMs: number): Promise<Map<string, Member> | undefined> {
  await network.confirmHeight(deadlineMs);
  if (!usesProtocolV2(network)) return undefined;
  return network.fetchAnswer(deadlineMs, async (attempt) => {
    const { header, proof } = await fetchProof(network, attempt, "ListMembers", {});
    const records = verifyRecords(header.stateHash, getPrefixRange(MEMBER_RECORD_PREFIX), proof);
    return new Map(
      records.map(({ key, value }) => [key.slice(MEMBER_RECORD_PREFIX.length), decode(value, readMember)]),
    );
  });
}
