import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { type Channel, type ClusterNode, callApi, getEdgeUrl } from "./api";

const refreshMilliseconds = 5000;

/** A recent picture of a running show. It is requested only while it is in view, because each one costs a regional node CPU time. */
export function Thumbnail({ channel, nodes }: { channel: Channel; nodes: ClusterNode[] }): JSX.Element {
  const image = useRef<HTMLImageElement>(null);
  const [isLoaded, setLoaded] = useState(false);
  const edge = nodes.find((node) => node.role === "edge" && node.state === "ready");
  const origin = edge && getEdgeUrl(edge);
  useEffect(() => {
    const element = image.current;
    if (!element || !origin) return;
    let isVisible = false;
    let token: Promise<{ token: string }> | undefined;
    const refresh = async (): Promise<void> => {
      if (!isVisible || document.hidden) return;
      if (channel.private) token ??= callApi(`/v1/channels/${channel.id}/playback-tokens`, "POST", { ttl_seconds: 86_400 });
      // An API token without the scope gets no picture of a private channel.
      const query = await token?.then(({ token }) => `&token=${token}`).catch(() => null);
      if (query !== null) element.src = `${origin}/live/${channel.id}/thumbnail.jpg?t=${Date.now()}${query ?? ""}`;
    };
    const observer = new IntersectionObserver((entries) => {
      isVisible = entries.at(-1)?.isIntersecting ?? false;
      if (!element.src) void refresh();
    });
    observer.observe(element);
    const timer = setInterval(refresh, refreshMilliseconds);
    return () => {
      observer.disconnect();
      clearInterval(timer);
    };
  }, [origin, channel.id, channel.private, channel.stream_key_id]);
  const style = { visibility: isLoaded ? "visible" : "hidden" };
  return (
    <img ref={image} class="thumbnail" alt="" style={style} onLoad={() => setLoaded(true)} onError={() => setLoaded(false)} />
  );
}
