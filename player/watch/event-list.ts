// The items of the watch page's list of timed events.
export const MAX_LISTED_EVENTS = 100;

export function formatTime(programTime: number): string {
  return new Date(programTime).toISOString().slice(11, 21);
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
  const formatValue = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));
  const fields =
    typeof data === "object" ? Object.entries(data ?? {}).map(([key, value]) => `${key}: ${formatValue(value)}`) : [data ?? ""];
  const item = document.createElement("li");
  item.append(createElement("time", formatTime(programTime)), createElement("strong", type), fields.join(", "));
  item.dataset.key = `${programTime} ${id}`;
  return item;
}
