// The items of the watch page's list of timed events.
export const MAX_LISTED_EVENTS = 100;

export function formatTime(programTime: number): string {
  return new Date(programTime).toISOString().slice(11, 21);
}

/** Keeps a user's text from changing the direction or the order of the text around it. */
export function isolateText(text: string): string {
  const plain = text.replace(/[\u202a-\u202e\u2066-\u2069]/gu, "").replace(/[\p{Cc}\u2029]/gu, " ");
  return /^[ -~]*$/.test(plain) ? plain : `\u2068${plain}\u2069`;
}

/** Returns an event's JSON data as one line. */
export function describeEventData(data: unknown): string {
  const formatValue = (value: unknown) => isolateText(typeof value === "string" ? value : (JSON.stringify(value) ?? ""));
  if (typeof data !== "object") return formatValue(data);
  return Object.entries(data ?? {})
    .map(([key, value]) => `${isolateText(key)}: ${formatValue(value)}`)
    .join(", ");
}

export function createEventItem({
  id,
  type,
  data,
  programTime,
}: {
  id: string;
  type: string;
  data?: unknown;
  programTime: number;
}): HTMLLIElement {
  const createElement = (tag: string, textContent: string) => Object.assign(document.createElement(tag), { textContent });
  const item = document.createElement("li");
  item.append(
    createElement("time", formatTime(programTime)),
    createElement("strong", isolateText(type)),
    describeEventData(data),
  );
  item.dataset.key = `${programTime} ${id}`;
  return item;
}
