// Sends one SET. Usage: lost_reply.js PORT single|pipeline default|off ioredis|node-redis. Prints "error" or "success".
const [portText, mode, resends, library] = process.argv.slice(2);
const seed = { host: "127.0.0.1", port: Number(portText) };

async function sendWrite() {
  if (library === "node-redis") {
    const { createCluster } = await import("redis");
    const client = await createCluster({ rootNodes: [{ socket: seed }] }).on("error", console.error).connect();
    return Promise.all([client.set("key", "payload"), ...(mode === "pipeline" ? [client.get("key")] : [])]);
  }
  const { Cluster } = await import("ioredis");
  const client = new Cluster([seed], resends === "off" ? { retryDelayOnFailover: 0 } : {}).on("error", console.error);
  if (mode === "single") {
    return client.set("key", "payload");
  }
  for (const [error] of await client.pipeline().set("key", "payload").get("key").exec()) {
    if (error) {
      throw error;
    }
  }
}

console.log(await sendWrite().then(() => "success", () => "error"));
process.exit();
