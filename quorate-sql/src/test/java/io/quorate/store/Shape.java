package io.quorate.store;
import java.nio.file.*; import java.util.*; import java.util.stream.*; import org.rocksdb.*;
public class Shape {
  static void set(Keyspace k, String opts, int div) throws Exception {
    if (opts.isEmpty()) return;
    List<String> ks=new ArrayList<>(), vs=new ArrayList<>();
    for (String kv: opts.split(",")) { String[] p=kv.split("=",2);
      ks.add(switch(p[0]){case "base"->"max_bytes_for_level_base";case "file"->"target_file_size_base";case "mult"->"max_bytes_for_level_multiplier";case "l0"->"level0_file_num_compaction_trigger";default->p[0];});
      vs.add(p[1].endsWith("M")? ""+(long)(Double.parseDouble(p[1].replace("M",""))*(1<<20)/div):p[1]); }
    var c=MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class,String[].class); c.setAccessible(true);
    k.setOptions(c.newInstance(ks.toArray(String[]::new),vs.toArray(String[]::new)));
  }
  static void run(Store store, ApplyBenchmark b, int n, java.util.function.Supplier<byte[]> g) throws Exception {
    for (int i=0;i<n;i+=500){ var ap=store.getApplier(); Stream.generate(g).limit(500).toList().forEach(p->ap.apply(ap.getCurrentIndex(),p)); ap.writeBatch();
      if (i%2000==0) while (store.getGeneration().database().getKeyspaces().listColumnFamilies().stream().anyMatch(k->k.readProperty("rocksdb.compaction-pending")+k.readProperty("rocksdb.num-running-compactions")+k.readProperty("rocksdb.num-running-flushes")>0)) Thread.sleep(1); }
  }
  public static void main(String[] a) throws Exception {
    int div=32, rows=32_000_000/div;
    try (Store store=Store.open(Path.of(a[0]), ApplyBenchmark.createStoreOptions().divideTreeSizes(div))) {
      boolean loaded=store.getAppliedIndex()>0;
      ApplyBenchmark b=new ApplyBenchmark(store, rows*2);
      if (!loaded) { run(store,b,rows,b::createInsert); store.flush(); Thread.sleep(1000); return; }
      for (int i=0;i<rows;i++) b.addRow();
      try (ReadView v=store.openReadView()) { var ix=v.getCatalog().getTable("shop","orders").indexes();
        for (int i=0;i<3;i++) set(v.getKeyspace(ix.get(i).keyspaceId()), a[i==0?1:2], div); }
      CompactionCounters c=new CompactionCounters();
      System.out.println("== "+a[1]+" ; "+a[2]);
      run(store,b,160_000,b::createMixedWrite); c.printCosts("first",store,160_000);
      var o=System.out; System.setOut(new java.io.PrintStream(java.io.OutputStream.nullOutputStream()));
      run(store,b,300_000,b::createMixedWrite); c.printCosts("x",store,1); System.setOut(o);
      run(store,b,600_000,b::createMixedWrite); c.printCosts("steady",store,600_000);
    }
  }
}
