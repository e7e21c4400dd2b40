/** Why a publisher cannot start or has stopped. */
export type PublishErrorCode =
  /** The stream key is wrong, rotated or revoked, or the channel has ended. */
  | "unauthorized"
  | "unknown-channel"
  /** A newer publisher has taken the channel. */
  | "replaced"
  | "invalid-media"
  /** The cluster was restored to an earlier generation of the channel. A new publisher can continue. */
  | "cluster-restored"
  /** The browser lacks an interface or a codec, or the page is not a secure context. */
  | "unsupported"
  | "encoder-failed"
  | "closed";

export class PublishError extends Error {
  override readonly name = "PublishError";

  constructor(
    readonly code: PublishErrorCode,
    message: string,
  ) {
    super(message);
  }
}

/** Returns the error for a Refusal. An unknown code counts as invalid media. */
export function convertRefusal(code: number, reason: string): PublishError {
  const codes: Record<number, PublishErrorCode> = { 1: "unauthorized", 2: "replaced", 4: "unknown-channel" };
  return new PublishError(codes[code] ?? "invalid-media", reason);
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
