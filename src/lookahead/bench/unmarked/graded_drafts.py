"""Draft each article through the SDK, have it graded as JSON, and rewrite those that fall short."""

import sys

from openai import OpenAI
from pydantic import BaseModel

task = sys.argv[1]
client = OpenAI(max_retries=8)


class Grade(BaseModel):
    score: int
    advice: str


def chat(prompt, form="<words 40>"):
    messages = [{"role": "system", "content": f"Reply as: {form}"}, {"role": "user", "content": prompt}]
    return client.chat.completions.create(model="sim", messages=messages).choices[0].message.content


for number in range(16):
    draft = chat(f"Write help article {number} for {task}.")
    grade = Grade.model_validate_json(chat(f"Grade this: {draft}", '{"score": <int 1 5>, "advice": "<words 8>"}'))
    if grade.score < 3:
        draft = chat(f"Rewrite this. {grade.advice}\n\n{draft}")
    print(number, grade.score, draft)
