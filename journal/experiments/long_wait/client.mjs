// Usage: node client.mjs PACKAGE MODE URL PROMPT. Prints the answer. No client retries.
import Anthropic from "@anthropic-ai/sdk";
import { createOpenAI } from "@ai-sdk/openai";
import { generateText, streamText } from "ai";
import OpenAI from "openai";

const [name, mode, url, prompt] = process.argv.slice(2);
const stream = mode === "streamed";
const options = { apiKey: "unused", maxRetries: 0 };
const body = { model: "any", max_tokens: 99, messages: [{ role: "user", content: prompt }], stream };

if (name === "ai") {
  const model = createOpenAI({ baseURL: `${url}/v1`, ...options })("any");
  const result = await (stream ? streamText : generateText)({ model, prompt, maxRetries: 0 });
  console.log(await result.text);
} else {
  const result = await (name === "openai"
    ? new OpenAI({ baseURL: `${url}/v1`, ...options }).chat.completions.create(body)
    : new Anthropic({ baseURL: url, ...options }).messages.create(body));
  for await (const event of stream ? result : [result]) console.log(JSON.stringify(event));
}
