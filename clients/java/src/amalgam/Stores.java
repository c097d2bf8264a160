package amalgam;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The stores that a snapshot will read. See {@link Amalgam#snapshot}.
 */
public final class Stores {
  /** With a negative host, the daemon finds the service by its name. */
  private record Store(int host, String name) {}

  private final List<Store> stores = new ArrayList<>();

  /** Makes an empty list. */
  public Stores() {}

  Stores(Stores other) {
    stores.addAll(other.stores);
  }

  /** Adds a store of one host. */
  public Stores add(int host, String name) {
    stores.add(new Store(Plan.checked(host), Objects.requireNonNull(name)));
    return this;
  }

  /**
   * Adds a store that has a name from {@code amalgam service add}.
   */
  public Stores addService(String name) {
    stores.add(new Store(-1, Objects.requireNonNull(name)));
    return this;
  }

  /** False unless the abort says that the snapshot lacks a store, which is not here yet. */
  boolean addLacking(AbortedException abort) {
    Store store = lackedBy(abort);
    return store != null && stores.add(store);
  }

  /** The store that is not among these and that the abort names, or null. */
  Store lackedBy(AbortedException abort) {
    boolean isVeto = abort != null && abort.reason() == Reason.VETOED;
    String lacking = isVeto ? Native.lacking(abort.getMessage()) : null;
    if (lacking == null) {
      return null;
    }
    String[] parts = lacking.split(" ", 2);
    Store store = new Store(Integer.parseInt(parts[0]), parts[1]);
    return stores.contains(store) ? null : store;
  }

  long begin(long host, long timeoutMillis, long age, AmalgamTransactionManager.Description shown) {
    return Native.beginSnapshot(
        host,
        timeoutMillis,
        age,
        shown.label(),
        shown.traceparent(),
        stores.stream().mapToInt(Store::host).toArray(),
        stores.stream().map(Store::name).toArray(String[]::new));
  }
}
