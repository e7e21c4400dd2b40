import { useEffect, useState } from "preact/hooks";

type Key = "channel" | "site" | "search" | "live" | "sort" | "page" | "events";

/** What the operator has selected. It is kept in the URL's query, so a reload or a shared link restores it. */
export interface Selection {
  get(key: Key): string;
  /** An empty value removes its key. */
  set(values: Partial<Record<Key, string>>): void;
}

export function useSelection(): Selection {
  const [parameters, setParameters] = useState(new URLSearchParams(location.search));
  useEffect(() => {
    const readLocation = (): void => setParameters(new URLSearchParams(location.search));
    addEventListener("popstate", readLocation);
    return () => removeEventListener("popstate", readLocation);
  }, []);
  return {
    get: (key) => parameters.get(key) ?? "",
    set(values) {
      const url = new URL(location.href);
      for (const [key, value] of Object.entries(values)) {
        if (value) url.searchParams.set(key, value);
        else url.searchParams.delete(key);
      }
      history.replaceState(null, "", url);
      setParameters(url.searchParams);
    },
  };
}
