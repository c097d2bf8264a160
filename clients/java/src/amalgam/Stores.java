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
    String lacking = abort.reason() == Reason.VETOED ? Native.lacking(abort.getMessage()) : null;
    if (lacking == null) {
      return false;
    }
    String[] parts = lacking.split(" ", 2);
    Store store = new Store(Integer.parseInt(parts[0]), parts[1]);
    return !stores.contains(store) && stores.add(store);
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
