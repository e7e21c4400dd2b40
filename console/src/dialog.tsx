import type { ComponentChildren, JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";

interface DialogProps {
  title: string;
  /** The text of the button that calls onSubmit. Without it, the dialog only informs. */
  submitLabel?: string;
  /** The dialog closes if this succeeds, and otherwise shows the error. */
  onSubmit?(fields: FormData): Promise<unknown>;
  onClose(): void;
  children?: ComponentChildren;
}

/** A modal form. The focus starts on its first field or on Cancel, never on the action. */
export function Dialog({ title, submitLabel, onSubmit, onClose, children }: DialogProps): JSX.Element {
  const dialog = useRef<HTMLDialogElement>(null);
  const [request, setRequest] = useState<{ isPending?: boolean; error?: Error }>({});
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    setRequest({ isPending: true });
    onSubmit?.(new FormData(event.target as HTMLFormElement)).then(
      () => dialog.current?.close(),
      (error: Error) => setRequest({ error }),
    );
  };
  return (
    <dialog ref={dialog} aria-label={title} onClose={onClose}>
      <form onSubmit={submit}>
        <h2>{title}</h2>
        {children}
        {request.error && (
          <p role="alert" class="warning">
            {request.error.message}
          </p>
        )}
        <div class="tools">
          <button type="button" name="cancel" onClick={() => dialog.current?.close()}>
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
  /** The consequence of a destructive action, which the operator must confirm. */
  warning?: string;
  isPressed?: boolean;
  run(): Promise<unknown>;
}

export function ActionButton(action: Action): JSX.Element {
  // The action is kept as it was at the click, although a poll may reverse the button meanwhile.
  const [pending, setPending] = useState<Action>();
  const [error, setError] = useState<Error>();
  return (
    <>
      <button
        type="button"
        name={action.name}
        aria-pressed={action.isPressed}
        onClick={() => (action.warning ? setPending(action) : void action.run().catch(setError))}
      >
        {action.label}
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
          <p role="alert">{error.message}</p>
        </Dialog>
      )}
    </>
  );
}
