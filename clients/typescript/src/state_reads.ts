// Reads of the ledger's state. Each is proven against the header of a current block.
import { decode, validateAccount, validateCurrency, type Reader } from "./codec.js";
import { ProtocolTooOldError, requireProof } from "./errors.js";
import type { Attempt } from "./failover.js";
import { decodeBase64, type StateResponse } from "./messages.js";
import type { ReadBound } from "./freshness.js";
import type { Network } from "./network.js";
import { IDENTITY_PROTOCOL_VERSION } from "./protocol.js";
import { getKeyRange, verifyAccounts, verifyRecords, type AccountState, type KeyRange } from "./state_proof.js";

const DECLARATION_RECORD_PREFIX = "identifiers/";
const MEMBER_RECORD_PREFIX = "member/";
/** A member with a daily limit or a screening-only key has a second record, with its whole roles. */
const ROLES_RECORD_PREFIX = "member_roles/";
const ROLE_FORMS = { readOnly: 1, screeningOnly: 2, dailyLimits: 3 };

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

/** What a payment key may do. Amounts are minor units, and 0 is no bound. */
export interface KeyRole {
  isReadOnly: boolean;
  /** The key only accepts and rejects holds. */
  isScreeningOnly: boolean;
  /**
   * If not empty, the only currencies that the key may pay: maxAmount per operation and dailyAmount per UTC day. Above
   * approvalThreshold a second key must approve.
   */
  limits: { currency: string; maxAmount: bigint; approvalThreshold: bigint; dailyAmount: bigint }[];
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
  const form = reader.readUnsigned(1);
  requireProof(form <= ROLE_FORMS.dailyLimits, `role has the unknown form ${form}`);
  const readLimit = () => ({
    currency: reader.readString(),
    maxAmount: reader.readInt64(),
    approvalThreshold: reader.readInt64(),
    dailyAmount: form === ROLE_FORMS.dailyLimits ? reader.readInt64() : 0n,
  });
  return {
    isReadOnly: form === ROLE_FORMS.readOnly,
    isScreeningOnly: form === ROLE_FORMS.screeningOnly,
    limits: reader.readList(readLimit),
  };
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

/** Returns the firms and issuers by name that proof shows in the state with stateHash. */
export function verifyMembers(stateHash: Buffer, proof: Buffer): Map<string, Member> {
  const members = new Map<string, Member>();
  const range = { start: MEMBER_RECORD_PREFIX, end: `${ROLES_RECORD_PREFIX}\xff` };
  for (const { key, value } of verifyRecords(stateHash, range, proof)) {
    const name = key.slice(key.indexOf("/") + 1);
    if (key.startsWith(MEMBER_RECORD_PREFIX)) {
      members.set(name, decode(value, readMember));
      continue;
    }
    const roles = decode(value, (reader) => reader.readList(readKeyRole));
    members.get(name)?.paymentKeys.forEach((paymentKey, index) => Object.assign(paymentKey, roles[index]));
  }
  return members;
}

export async function fetchProof(network: Network, attempt: Attempt, method: string, request: object) {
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
  requireProof(network.getProtocolVersion() < 2, "the chain has activated protocol 2, so the answer needs a proof");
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
  bound?: ReadBound,
): Promise<AccountPage> {
  await network.confirmHeight(deadlineMs, bound);
  return network.fetchAnswer(deadlineMs, async (attempt) => {
    if (network.getProtocolVersion() < 2) return fetchUnprovenAccounts(network, attempt, method, request, range);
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
export async function fetchMembers(
  network: Network,
  deadlineMs: number,
  isForSubmission = false,
): Promise<Map<string, Member> | undefined> {
  await (isForSubmission ? network.confirmRecentHeight(deadlineMs) : network.confirmHeight(deadlineMs));
  if (network.getProtocolVersion() < 2) return undefined;
  return network.fetchAnswer(deadlineMs, async (attempt) => {
    const { header, proof } = await fetchProof(network, attempt, "ListMembers", {});
    return verifyMembers(header.stateHash, proof);
  });
}

/** Returns the blinding key in firm's declaration. */
export async function fetchBlindingKey(network: Network, deadlineMs: number, firm: string): Promise<Buffer> {
  if (network.getProtocolVersion() < IDENTITY_PROTOCOL_VERSION) {
    throw new ProtocolTooOldError(`reference keys need protocol ${IDENTITY_PROTOCOL_VERSION}`);
  }
  return network.fetchAnswer(deadlineMs, async (attempt) => {
    const { header, proof } = await fetchProof(network, attempt, "GetDeclaration", { firm });
    const [record] = verifyRecords(header.stateHash, getKeyRange(DECLARATION_RECORD_PREFIX + firm), proof);
    requireProof(record !== undefined, `the state has no declaration of ${firm}`);
    return Buffer.from(record.value.subarray(-32));
  });
}
