import type { ComponentChildren, JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { ApiError } from "./api";

/** A change that fails by a timeout or on the server's side may have been committed. */
function describeFailure(error: Error): string {
  const isUnknown = error instanceof ApiError ? error.status >= 500 : error.name === "TimeoutError" || error instanceof TypeError;
  return isUnknown ? `${error.message}. The change may still take effect.` : error.message;
}

interface DialogProps {
  title: string;
  /** The text of the button that calls onSubmit. Without it, the dialog only informs. */
  submitLabel?: string;
  /** The dialog closes if this succeeds, and otherwise shows the error. */
  onSubmit?(fields: FormData): Promise<unknown>;
  onClose(): void;
  children?: ComponentChildren;
}

/** The returnValue of a dialog whose request has succeeded. */
const succeeded = "succeeded";

/** A modal form. The focus starts on its first field or on Cancel, never on the action. */
export function Dialog({ title, submitLabel, onSubmit, onClose, children }: DialogProps): JSX.Element {
  const dialog = useRef<HTMLDialogElement>(null);
  const [request, setRequest] = useState<{ isPending?: boolean; error?: Error }>({});
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    setRequest({ isPending: true });
    onSubmit?.(new FormData(event.target as HTMLFormElement)).then(
      () => dialog.current?.close(succeeded),
      (error: Error) => setRequest({ error }),
    );
  };
  // A page cannot refuse a repeated Escape, so a dialog that awaits its answer opens again.
  const handleClose = (): void => {
    if (request.isPending && dialog.current?.returnValue !== succeeded) dialog.current?.showModal();
    else onClose();
  };
  return (
    <dialog
      ref={dialog}
      aria-label={title}
      onCancel={(event) => request.isPending && event.preventDefault()}
      onClose={handleClose}
    >
      <form onSubmit={submit}>
        <h2>{title}</h2>
        {children}
        {request.isPending && <p role="status">The request was sent and cannot be cancelled. Waiting for the answer…</p>}
        {request.error && (
          <p role="alert" class="warning">
            {describeFailure(request.error)}
          </p>
        )}
        <div class="tools">
          <button type="button" name="cancel" disabled={request.isPending} onClick={() => dialog.current?.close()}>
            {submitLabel ? "Cancel" : "Close"}
          </button>
          {submitLabel && (
            <button type="submit" disabled={request.isPending}>
              {submitLabel}
            </button>
          )}
        </div>
      </form>
    </dialog>
  );
}

/** A button that shows the result of renderDialog until that calls close. */
export function DialogButton(props: { name: string; label: string; renderDialog(close: () => void): JSX.Element }): JSX.Element {
  const [isOpen, setIsOpen] = useState(false);
  return (
    <>
      <button type="button" name={props.name} onClick={() => setIsOpen(true)}>
        {props.label}
      </button>
      {isOpen && props.renderDialog(() => setIsOpen(false))}
    </>
  );
}

interface Action {
  name: string;
  /** It names the target of a destructive action. */
  label: string;
  /** The button's text in a row that already names the target. */
  shortLabel?: string;
  /** The consequence of a destructive action, which the operator must confirm. */
  warning?: string;
  isPressed?: boolean;
  run(): Promise<unknown>;
}

export function ActionButton(action: Action): JSX.Element {
  // The action is kept as it was at the click, although a poll may reverse the button meanwhile.
  const [pending, setPending] = useState<Action>();
  const [error, setError] = useState<Error>();
  const [isSent, setIsSent] = useState(false);
  const sendRequest = (): void => {
    if (isSent) return;
    setIsSent(true);
    void action
      .run()
      .catch(setError)
      .finally(() => setIsSent(false));
  };
  return (
    <>
      <button
        type="button"
        name={action.name}
        aria-pressed={action.isPressed}
        aria-label={action.shortLabel && action.label}
        aria-disabled={isSent}
        onClick={() => (action.warning ? setPending(action) : sendRequest())}
      >
        {isSent ? (action.shortLabel ? "Sent…" : "Request sent…") : (action.shortLabel ?? action.label)}
      </button>
      {pending && (
        <Dialog
          title={`${pending.label}?`}
          submitLabel={pending.label}
          onSubmit={pending.run}
          onClose={() => setPending(undefined)}
        >
          <p>{pending.warning}</p>
        </Dialog>
      )}
      {error && (
        <Dialog title="The request failed" onClose={() => setError(undefined)}>
          <p role="alert">{describeFailure(error)}</p>
        </Dialog>
      )}
    </>
  );
}
